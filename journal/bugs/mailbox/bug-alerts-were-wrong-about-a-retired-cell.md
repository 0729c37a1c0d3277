# The alerts were wrong about a cell that was being retired

Status: mended

**Found by** a tester.

**How it showed.** A retiring cell told its calls that it may have lost mail, while `meshline_mailbox_in_doubt` was 0 and `renew` said "no cell is in doubt".
Once a cell had been taken out and its stores stopped, `MeshlineStoreOut` fired for good.

**Cause.** A proxy left out the doubt of a retiring cell on purpose, since that gets no new calls. It counted the stores of every cell in its own file, listed or not.

**Fix.** That exception is gone, so `renew` treats a retiring cell like any other, which also ends the alert. Only the stores of listed cells are counted.

**Tests.** `a_cell_that_is_down_or_in_doubt_is_shown_while_it_retires_and_not_once_it_is_gone` (fleet), and the cases `upgrades/retired_cell.py doubt` and `alert`.
