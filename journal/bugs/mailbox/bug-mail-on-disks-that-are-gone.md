# Mail that was only on disks that are gone

Status: no fix is possible

**Since this was written.** [An epoch](../../decisions/mailbox/an-epoch-in-place-of-a-date.md) has replaced ages and files' times, so a restore of any age is told. That entry has what is left.

**How it shows.** Two nodes of a cell acknowledge a message while the third lags. Its sender leaves, and both disks are lost. Or all three go back to a backup. The message is never delivered.

**Why there is no fix.** No copy is left. More copies would only raise the number of disks that it takes.

**What is done.** The receiver [is told](bug-a-store-that-lost-mail-said-nothing.md), and ends unsettled. A sender that is still there sends the message again directly.

**A restore that nothing outlives.** Suppose that all three disks go back to a backup, and their `witness` files with them, and that every proxy goes back too. That went unnoticed, and a receiver ended `settled` without later mail.
Now each running store notes the time on its disk. If a disk was out of use for `longest_outage_s` (ten minutes), and only one other or none is fresh, the gate records a loss.
At first all three had to be old. Two backups beside a disk that had lagged then passed for a whole cell, however old they were.
The cost is that after a real power cut of that length, even of two stores, earlier calls get an error and end unsettled, though their mail is delivered.

Files that are copied back [are noticed at any age](bug-a-young-backup-passed-for-a-power-cut.md).

So are snapshots, unless all three machines are rebooted: under its unit, a store notes how far its cell has come in `/run`, which is in memory.

A party of the library notices too, if it had seen the cell further on than the backup: a write of its record takes a version that was already given, or an answer that has that write shows less of the other party than one before it (`control/continuity.rs`).
It reports that mail may be lost, and ends unsettled. Its state keeps what it had seen when that was last saved, so it also notices after a restart. A page keeps no such evidence.

**What can't be told.** Take a snapshot of each whole disk at time T, and start everything from it at T + d. Or cut the power at T, and start everything at T + d. Every disk, every memory and every clock is the same in both, the sender has left, and the receiver has yet to join.
So any rule answers the receiver alike in both: either it vouches after the restore, or it refuses to after the power cut. The only choice is for which d it does which, and that is `longest_outage_s`.
At 0 no restore of disks is missed, and every call that began before a start of all three stores ends unsettled. The default keeps the promise for a power cut of some minutes, which is far more common than a restore of a whole fleet to a backup that young.

**Tests.** `a_party_that_has_seen_its_cell_further_on_does_not_end_settled` and `a_party_whose_state_has_seen_…` (caller), `young_snapshots_that_nothing_outlives_are_noticed` and `a_restore_of_two_disks_…` (store). The limit itself: `mail_that_was_only_on_lost_disks_is_lost_and_its_receiver_is_told` (caller).

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone). Its sentence is in [the mailbox's page](../../../docs/operate/mailbox.md#what-no-cell-can-promise).
