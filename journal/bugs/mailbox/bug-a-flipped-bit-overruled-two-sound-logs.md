# One flipped bit overruled two sound logs, beside a store that had been off for long

Status: mended

**Since this was written.** A database that is ahead never overrules two fit disks, and programs before `61ee3f41` no longer run beside this one. If no other store can copy its log and start, [its index is set right](bug-a-host-that-applied-its-log-twice-hid-a-loss.md). The cell is then in doubt, but loses no mail: `a_flipped_index_on_the_only_disk_costs_no_mail` (store).

**Found by** a tester.

**How it showed.** One store had been off for over ten minutes. The other two lost power, and one bit of the leader's `consistent_index` flipped. The sound disks were set aside, and in 5 runs of 8 the receiver got one of two acknowledged messages, and was told of a loss. With the flip in the store that had been off, a loss was invented.

**Cause.** [A database that is ahead of its log](bug-a-backup-of-running-stores-lost-later-mail.md) was believed if any of the three disks might be a backup.

**Fix.** Any two logs that are no backups have every committed entry, so it is believed only if two might be, or another store is unfit or empty.

A flip beside an empty disk, or beside two that had been off for long, was still believed. Nothing in the file vouches for the index: bbolt's checksums cover only its two meta pages, a term spans many entries, and not every entry makes a revision.
But what matters is whether the database has mail that its log lacks. So the gate looks in the log for the database's last 64 puts of mail. If all are there, and another store can copy the rest of that log, the database is taken to be damaged.

**Cost.** A gate reads the whole of a database that claims to be ahead.

**What is left.** If the other two run `072be367` or earlier, and the damaged store has the longest log, the cell stays down until one is upgraded, and logs that. They can't copy that log, and to start without its end could lose the last write.
If the flip is in a store that itself runs `072be367` or earlier, that starts its etcd, and neither serves nor returns to the gate. The cell is down until that store is upgraded, and no log names it. The fault is in that version, and no way round it was tried.
By the code, a flip is still believed if no other store can copy the log and start, or if those puts are over 10,000 entries old and a second disk is bad too. The loss is then reported.

**Tests.** `a_flipped_index_beside_an_empty_disk_costs_no_mail_and_shows_no_loss` (store), and those in `store/gate/padding.rs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `restores/flip_wins.py` and `restores/flip_beside.py`.
