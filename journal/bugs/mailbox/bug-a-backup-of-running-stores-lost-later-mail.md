# After a restore from `tar` backups of running stores, new acknowledged mail was lost

Status: no fix is possible for a tear that leaves no sign. All that were seen are mended

**Found by** a tester.

**How it showed.** Calls that began after the restore were acknowledged, but one database dropped every write. After one store was replaced no mail could be collected, and the only database that had it was outvoted and deleted.
With a new proxy too, receivers ended `settled` without their mail. The restored cell was also down for minutes.

**Cause.** `tar` took each log before its database. etcd skips each entry that its database has applied, and the restored cell used those indexes again, so each node missed other writes and had other revisions.
The gate compared only logs, and the comparison of databases went by the majority alone.

**Fix.** The gate reads the database's `consistent_index` (`store/database.rs`), and never continues a log that is behind it. A host with such a log pads it, and the other two take its snapshot (`store/gate/padding.rs`).
A database that is only better than both others stays. One that is outvoted, and may have mail that both lack, is never deleted (`store/scrub.rs`).

Three more kinds of backup failed. With the database copied first, the log could name a snapshot that the backup lacked, and was unreadable: it now forgets that snapshot.
A disk from `etcdutl snapshot restore` passed for empty, and was deleted: it now counts as ahead of its log.
And a copy of a busy database of 25 MB was torn, yet etcd started from it, with 10 keys of 10,308. The gate now checks the tree of a disk that may be a backup, and makes a torn database again if its log is whole.

**Cost.** Such a restore sets two disks aside, and takes about 10 s more. Mail that was stored during the backup may be only on those.

**What is left.** Pages have no checksum and no date, so a tear that leaves a well-formed tree is not seen. One such database is outvoted like any damaged one; two may not be. No run has shown one.
No check of the file can find them all. A last leaf that is newer than the index [is found with the log, and set right](bug-a-host-that-applied-its-log-twice-hid-a-loss.md), and databases that stay different raise an alert.
A digest of all keys in each transaction would find the rest. It was not built: etcd can't compute one, so all proxies would have to take turns at one key.
So this is a limit of etcd's files: a well-formed mix of two states, which its log no longer covers, has the bytes of a database that could be sound. The manual allows only stopped stores and snapshots as backups.

**Tests.** `live_backups.rs` (store), and the cases of `restores/live_backups.py`.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone). Its sentence is in [the mailbox's page](../../../docs/operate/mailbox.md#what-no-cell-can-promise).
