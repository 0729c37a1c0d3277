# A jump of one store's clock deleted the cell's mail

Status: mended

**Found by** a tester.

**How it showed.** A tester moved the leader's monotonic clock two days ahead. Mail that was seconds old went, with its ledger, and its receiver ended `settled`.

**Cause.** A store added any step of its clock to its countdowns, however long.

**Fix.** A store follows the monotonic clock of another gate, and counts only time that both clocks have shown. It keeps at most 2 s of the other's in hand, which is less than a countdown's margin. That also keeps mail through a pause of the cell.
At first each step was only capped. A clock that jumped again and again would still have run a countdown down, since the store's own timers jump with it.
A vote in the cell was not used, since a full cell takes no write.

**Cost.** Each store asks another gate twice a second. One that reaches neither, or whose rounds take over 2 s, keeps mail longer. Beside a gate of an earlier version, which shows no clock, there is only the cap.

**Test.** `a_clock_that_jumps_or_races_counts_only_what_another_has_shown` (`etcd/expiry.rs`).
