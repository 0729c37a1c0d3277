# A call that had been denied its bandwidth sent full video again

Status: mended

**How it showed.** In the pinned world `last-mile-taken-for-a-queue`, callers go home over a thin link that is full. One is denied, and its video is cut to the minimum.
Soon it sends at its full rate again. The link overfills, and a call that has a reservation loses video too.

**Cause.** An edge remembers a denial for 700 ms, and asks again after about 1.5 s. In between, it took the link to have room.

**Fix.** Once a call without a reservation is cut to the minimum for a denial, it stays so until it is granted one, or changes its path (`relay/edge/failover.rs`).

**What it cost.** After a passing shortage, full video returns up to 1.5 s later.

**Test.** That world is off the list in `promises/known-issues.txt`. Without the fix, `a_caller_away_from_home_does_not_take_its_last_mile_for_a_queue` fails too.
