# After a restore, two gates damaged the history of their cell

Status: mended

**Found by** a tester.

**How it showed.** One store was paused for 0.8 s during the runbook's restore. All three then served, and the cell answered no caller, for good. `status`, `renew` and the metrics showed nothing. With no pause it came in 1 restore of 98.

**Cause.** Host and guest each record the loss, with a date of their own, one key at a time. If one wrote the date and its copy between the other's two writes, the copy was newer and different. That reads as damage, on every node.

**Fix.** The copy is written only while its date stands. If all three databases are the same and their history is damaged, a store records a loss, so a cell that 0.2.0 left in that state mends at its next comparison.
That keeps the count of losses and the mark for shelves, which a damaged date used to drop. [A cell that answers nobody is shown](bug-a-cell-that-was-down-looked-well.md).

**Not done.** A gate that reads a damaged history still says `serving`. One node with a flipped bit reads the same, and a cold start may need its vote.

**Tests.** `two_gates_that_record_a_loss_at_once_leave_a_sound_history` (mailbox), `a_history_that_is_damaged_on_every_node_is_shown_and_then_ends_as_a_loss` (store), and the case `databases/two_dates.py restore`.

**A race in that repair.** A store noted its comparison as done, which takes a sync, and only then looked at the history. The test's damage once fell in between, and was mended before a proxy had seen it. The note now comes last.
