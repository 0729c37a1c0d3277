# A recorded loss is forgotten after clocks were wrong

Status: mended

**Since this was written.** [An epoch](../../decisions/mailbox/an-epoch-in-place-of-a-date.md) has replaced the date, and no clock brings it back. Test: `no_clock_hides_a_loss_or_outlasts_a_renewal` (store).

**Found by** a tester.

**How it showed.** A restore lost mail, and a first receiver was told. After the clocks had been wrong, and were right again, a second got no mail and no error.

**Cause.** A store's dispute of the date was never withdrawn, so disputes from different times added up. And the date was barred from going back before a lost call only if that call was ahead of the clock as the loss was found, and the gates had not recorded it.

**Fix.** A store writes its clock again as soon as that no longer disputes the date. Each proxy that finds a loss, recorded or not, first writes into the cell when the latest call began that it had acknowledged mail for. The date never goes back before that.

**Cost.** If the backend's clock was ahead too, new calls are told of the loss until that call's time has come.

The cell also keeps the date that was disputed, and each store works out when that would come by its monotonic clock. If its wall clock gets there sooner, it has been put forward. Two such stores restore the date.
At first each store kept that date in memory, and forgot it in a restart. Now one that finds it passed as it starts also votes for it. So it returns falsely if two stores are off just as it comes, and the third does not see it come.
At first one could, so one clock that jumped struck every call. A file has one clock, and acknowledges nothing, so it does not.

**What is left.** If no proxy's mark outlives the loss, only the clocks can tell. Four that are behind together hide it while they are, and for good if they stay so until they have reached that date. So does a backend that was ahead with the stores.
In each case the disks and clocks are just as after a loss that was dated ahead, which must be brought back. A store that is down can't withdraw its dispute.

**Tests.** Expected to fail: `known_issue_a_recorded_loss_is_forgotten_while_…` (store).
The fixes: `a_date_that_was_brought_back_returns_though_the_stores_have_restarted_since` and `a_date_that_was_brought_back_returns_when_two_stores_clocks_are_put_forward_and_not_for_one` (store), the case `restores/two_versions.py one-clock`, `a_date_that_was_brought_back_returns_only_if_the_clock_is_put_forward_to_it`, `a_dispute_is_withdrawn_once_its_clock_is_right` and `a_loss_that_the_gates_have_recorded_is_still_barred_from_going_back_before_its_calls` (`etcd/`), and the case `restores/loss_forgotten.py`.
