# One flipped bit in one database made the cell report a loss

Status: mended

**Found by** a tester, before any release had it.

**How it showed.** All three stores were killed, and a bit of one database's `consistent_index` flipped upwards. The mail was delivered, but its call was told of a loss and ended unsettled.

**Cause.** The host took any database that had [applied more than the host's log has](bug-a-backup-of-running-stores-lost-later-mail.md) for proof of a loss. It doubted only its own.

**Fix.** One test judges all three (`store/gate/padding.rs`). A database that is ahead of its own log is damaged if its disk is no backup and the other two are sound, or if it is absurdly far ahead. It then proves nothing.

**Cost.** The damaged disk is still set aside, and stays until the cell's log passes the index that it claims, or you delete it.

**Tests.** `one_damaged_database_shows_no_loss` (`store/gate/padding.rs`), and the case `restores/flipped.py`.
