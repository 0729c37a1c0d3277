# A test of a paused store raced another store's verdict

Status: partly mended

**Found by** a run of the tests on a busy machine.

**How it showed.** `a_store_that_was_paused_amid_a_comparison_judges_its_snapshot_at_once` failed once. With six runs at once on two cores, each took under 90 s and passed. With ten, beside a build, each took about four or five minutes, and three gave up waiting for the verdict.

**Cause.** The test was run 48 times, five or seven to a core, with each step of every comparison logged. In half of the runs the damaged store's gate was frozen. Nine failed, eight of them with seven to a core.

| failures | what the stores did |
|---|---|
| 4 | The damaged store compared first, and rightly replaced itself. That left the paused one nothing to judge |
| 2 | Two stores compared at once. etcd keeps no hash of a compaction that is ordered while another runs, so the paused one had to rest for three times as long, up to 41 s |
| 3 | Each step worked, but slowly: up to 17 s for the snapshot, 3 to 9 s for a comparison, and 37 s for the audit |

In none did the paused store sleep on its snapshot, hang, or give up its database, and the flipped bit was always in place. The rest after a spoilt comparison bounds a large cell's load, and keeps the stores from spoiling the next, so it stays.

**Fix.** The test was wrong to demand that the paused store be the first. It now also takes that store's own note that it has compared its snapshot, if the damaged one has given way. Its load and its limit are the same.
Freezing the damaged store's gate, which was the first fix, is undone. Where a snapshot does not end the rest, the test fails in 4 runs of 4.

`an_audit_that_fails_does_not_evict_a_sound_copy` later lost the same race, once, on a quiet machine. When its links were mended, the damaged store finished its audit 22 ms before the copy's next one broke off, and rightly replaced itself.
It now ends as the other does. It still demands that the copy's audit fails first, that the copy stays, and that it is compared again to the end.

**What is left.** The other five failures need more than the test's 60 s, at a seventh of a core. With a fifth, 20 runs of 20 passed.

**Tests.** That one.
