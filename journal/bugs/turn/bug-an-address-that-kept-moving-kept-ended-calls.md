# An address that keeps moving keeps the reservations of calls that have ended

Status: mended.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

**Seen.** With hosts that stall for up to 100 ms, reservations were still held 90 s after the last call, in 12 runs of 12.

**Cause.** A call's record said for how long it had been idle only from 3.5 s. An heir took any other call to be in use, so a move every 3 s began its minute again each time.

**Fix.** A call that has carried nothing since it was inherited always has its silence in its record (`Usage::idle`). That costs one more write after a move.

**Tests.** `nor_does_a_move_every_two_seconds`, in `core/turn`.
