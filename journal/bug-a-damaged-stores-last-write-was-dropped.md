# A store whose etcd could not start took the last write with it

Status: partly mended

**Found by** a tester.

**How it showed.** etcd could not start from the highest disk for some seconds, and a second disk was old. The cell started from the third, without the last acknowledged fragment.
With an empty second disk nobody was told, since its new copy of the log passed for a second disk. With nothing missing, the same faults made it report a loss.

**Cause.** A disk stood down for one that had all that it knew to be committed. A log learns that of its last entry only with the next. And once it had stood down, it no longer counted as a disk that is no backup.

**Fix.** Its log is sound, so the other stores first copy the rest of that. It stands down only once one has. At first that was needed only beside an old disk, so one failed copy still lost the write. It then still vouches for the log that the cell starts from.

**What is left.** The three gates must agree on the host, or the cell stays down. So while one has an earlier version, all keep to the earlier rule. A host of this version then reports a loss if it lacks that last entry, and an earlier host does not.

**Tests.** `the_last_write_in_a_damaged_stores_log_is_kept_though_its_second_disk_has_gone_back` and `a_damaged_stores_log_vouches_for_the_cell_beside_a_backup` (store), and the cases `restores/gate.py last-write`, `silent-loss` and `false-loss`, and `restores/two_versions.py salvage-fails` and `mixed-deadlock`.
