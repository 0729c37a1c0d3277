# A loss that was dated in the future spoiled every call until then

Status: mended

**Found by** a tester.

**How it showed.** Testers started the stores, or the relay with the file, with clocks two hours ahead, and then put them right. Every new call was told that mail may be lost. One proxy that was ahead did the same after a long outage.

**Cause.** The date could only rise. And a proxy told another cell from its own by comparing that date with its clock.

**Fix.** A proxy knows its cell by etcd's identifier and by [its stamp](bug-later-writes-hid-a-restore.md), so it records nothing if the cell has everything.
A store that finds the date ahead of its clock writes that clock into the cell. Once all three have, a proxy brings the date back to the latest of the four clocks. The loss is in the past, so that hides nothing unless all four are behind.
A token from a backend that was ahead too would then look new. So a proxy that has acknowledged mail for one, and finds a loss, bars the date from going back before it.
A gate writes its history into the cell only at a founding or a loss. The file goes by its own clock, since it acknowledges nothing.

**Tests.** `a_loss_that_wrong_clocks_dated_in_the_future_spares_new_calls_once_they_are_right` (store), `a_file_that_a_wrong_clock_dated_in_the_future_serves_new_calls` (backends),
`a_date_in_the_future_is_not_brought_back_before_a_call_that_may_have_lost_mail` and `a_clock_that_is_ahead_finds_no_loss_in_a_cell_that_has_everything` (`etcd/`).
