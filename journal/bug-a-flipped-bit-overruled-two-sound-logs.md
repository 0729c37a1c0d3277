# One flipped bit overruled two sound logs, beside a store that had been off for long

Status: partly mended

**Found by** a tester.

**How it showed.** One store had been off for over ten minutes. The other two lost power, and one bit of the leader's `consistent_index` flipped. The sound disks were set aside, and in 5 runs of 8 the receiver got one of two acknowledged messages, and was told of a loss. With the flip in the store that had been off, a loss was invented.

**Cause.** [A database that is ahead of its log](bug-a-backup-of-running-stores-lost-later-mail.md) was believed if any of the three disks might be a backup.

**Fix.** Any two logs that are no backups have every committed entry, so it is believed only if two might be, or another store is unfit or empty.

**What is left.** If the other two run `857a11e`, and the damaged store has the longest log, the cell stays down, and logs the remedy. They can't copy that log. By the code, a flip beside an empty disk, or beside two that have been off for long, is still believed.

**Tests.** `one_damaged_database_shows_no_loss`. Among [the findings' cases](../tests/outside/findings/README.md): `restores/flip_wins.py` and `restores/flip_beside.py`, whose case `old` is expected to fail.
