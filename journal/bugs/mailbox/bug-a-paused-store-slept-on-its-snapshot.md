# A store that was paused amid a comparison left its snapshot unjudged

Status: mended

**Found by** tracing a test that failed now and then.

**How it showed.** `a_sound_copy_does_not_give_way_to_a_damaged_ledger` had failed once beside [the fix for cold starts](bug-a-cold-start-under-load-never-ended.md), with no record of how.
It was run again with stores that had that fix, and with those of `cc437d93`. The test's own proxies had the fix in both.

| runs at once, on five cores | failures with the fix | without |
|---|---|---|
| 4 | 0 of 12 | 0 of 12 |
| 12 | 0 of 30 | 3 of 30 |

All three "gave up waiting for a verdict". No store had logged a warning in the 60 s after a pause of about 50 s. So the test fails without the change to the stores, and these were not [failed audits](bug-a-failed-audit-evicted-a-sound-copy.md), which log a verdict.

**Cause.** A comparison that must be repeated is followed by a rest three times as long. A pause counted as part of the comparison, and a snapshot did not end the rest.
The test pauses a store just as the cell is founded, which is when each makes its first comparison. With the pause put there on purpose, `cc437d93` fails in the same way.
In a real cell, a copy of a damaged leader would have served for three hours after a pause of one.

**Fix.** A snapshot ends the rest, and no rest is longer than 100 election timeouts.

**Test.** `a_store_that_was_paused_amid_a_comparison_judges_its_snapshot_at_once` (store).
