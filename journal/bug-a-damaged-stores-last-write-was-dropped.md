# A store whose etcd could not start took the last write with it

Status: mended

**Found by** a tester.

**How it showed.** etcd could not start from the highest disk for some seconds, and a second disk was old. The cell started from the third, without the last acknowledged fragment.
With nothing missing, the same faults made it report a loss.

**Cause.** A disk stood down for one that had all that it knew to be committed. A log learns that of its last entry only with the next. And once it had stood down, it no longer counted as a disk that is no backup.

**Fix.** Its log is sound, so the other stores first copy the rest of that. Beside a disk that may be old, it stands down only once they have. It then still vouches for the log that the cell starts from.

**Cost.** If such a store has an earlier version than the others, it lends only what is committed, and the cell may wait until its etcd starts or its `data_dir` is moved away.

**Tests.** `the_last_write_in_a_damaged_stores_log_is_kept_though_its_second_disk_has_gone_back` and `a_damaged_stores_log_vouches_for_the_cell_beside_a_backup` (store), and the cases `restores/gate.py last-write` and `false-loss`.
