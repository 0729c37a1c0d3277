# A disk of another store kept a cell down, and nothing said why

Status: mended

**Found by** a tester.

**How it showed.** One store's backup was restored at all three, and no election succeeded. A new cell had one machine of a retired cell, with its old disk, and the other two logged for ever that they were no members.

**Cause.** All three had one member's identifier. And a log counted as another cell's only if it had none of the three addresses.

**Fix.** A log that belongs to another of the cell's addresses is given the membership at this one. A log that has only one of them, among others, is another cell's. No cell is founded beside it, and the log says what to do.

**Tests.** `one_stores_backup_can_be_restored_at_all_three` (store), `a_log_is_of_another_cell_if_they_share_one_machine_at_most` (`store/wal`), and the cases `restores/gate.py one-backup` and `reused-machine`.
