# A party that woke overwrote its successor's record

Status: mended

**How it showed.** In random history 10412384, with full disks and a mailbox of one file. A message came again after its receiver had ended settled.

**Cause,** as the history suggests. An incarnation was paused, and the file went back. Its successors then wrote the record until it had the very version that the sleeper last knew.
The sleeper woke and wrote at once, and its compare-and-swap succeeded.

**Fix.** After a pause or a cut, an incarnation that has had the record reads it before it writes (`keep_record` in `caller/src/control/requests.rs`). That costs such a party one round trip to the cell.
One that stays awake and can't reach the mailbox could still do this, since the store compares only versions. No history has shown that.

**Test.** `an_incarnation_that_wakes_reads_the_record_before_it_writes` in the caller's `histories.rs`.
