# A cell that answered nobody looked well, and `renew` believed an old reading

Status: mended

**Found by** a tester.

**How it showed.** Straight after the runbook's restore, `renew` printed "no cell is in doubt" and exited 0. The cell then acknowledged nothing.
A cell whose stores served, and [which answered no caller](bug-two-gates-wrote-two-dates.md), showed in no command or gauge.

**Cause.** A proxy reported the last history that it had seen, however long ago.

**Fix.** After three failed looks in a row, a proxy reports its cell as down, and no epoch. `status` says so, and exits with 1 if no proxy sees it serve. `MeshlineCellDown` fires on `meshline_mailbox_down`.
Each epoch has its age, and `renew` takes only one that was read after it began.

**Cost.** One more series for each cell at each proxy. `renew` takes up to half a second longer. A proxy of 0.2.0 gives no age, and [is believed only if it doubts](bug-renew-believed-a-proxy-of-0-2-0.md).

**Tests.** `a_reading_from_before_the_command_began_is_not_believed`, `a_cell_that_is_down_or_in_doubt_is_shown_while_it_retires_and_not_once_it_is_gone` (fleet), and the case `databases/renew_after_restore.py restore`.
