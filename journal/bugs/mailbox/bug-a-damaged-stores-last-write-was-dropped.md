# A store whose etcd could not start took the last write with it

Status: mended

**Found by** a tester.

**How it showed.** etcd could not start from the highest disk for some seconds, and a second disk was old. The cell started from the third, without the last acknowledged fragment.
With an empty second disk nobody was told, since its new copy of the log passed for a second disk. With nothing missing, the same faults made it report a loss.

**Cause.** A disk stood down for one that had all that it knew to be committed. A log learns that of its last entry only with the next. And once it had stood down, it no longer counted as a disk that is no backup.

**Fix.** Its log is sound, so the other stores first copy the rest of that. It stands down only once one has. At first that was needed only beside an old disk, so one failed copy still lost the write. It then still vouches for the log that the cell starts from.

**Two versions.** The three gates must agree on the host, so at first all kept to the earlier rule while one had an earlier version. Now a gate of this version makes the earlier rule give the right answer (`store/gate/earlier.rs`):
- If its own etcd can't start, it reports its whole log as committed, and lends all of it to its guest.
- If that of a gate of `072be367` can't, it says that its own can't either. No version lets a disk stand down then.
- If a gate of `857a11e` is to host with entries that no other log has, one other [hides its log](bug-a-hidden-log-passed-for-an-empty-disk.md). That version stands down only if both others have logs of its history.

**Cost.** An earlier gate does not lend its last entries. If no other disk has them, the cell waits until that store's etcd starts or it is upgraded, and the log says so.
A gate of `857a11e` can take the hidden log for a lost disk, and report a loss, if another disk may be a backup and the cell is from before histories were dated.

**Tests.** `the_last_write_in_a_damaged_stores_log_is_kept_though_its_second_disk_has_gone_back` and `a_damaged_stores_log_vouches_for_the_cell_beside_a_backup` (store), and the cases `restores/gate.py last-write`, `silent-loss` and `false-loss`, and `restores/two_versions.py salvage-fails`, `mixed-deadlock` and `mixed-last-write`. Those in `store/gate/earlier.rs`, and `an_unfit_disk_stands_down_only_for_one_that_has_its_mail` (`store/plan.rs`).
