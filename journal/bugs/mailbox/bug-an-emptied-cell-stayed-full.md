# A cell went on answering `DiskFull` after its mail had expired

Status: mended

**Found by** a tester.

**How it showed.** A cell had been beyond etcd's own quota, and its mail had expired. It still refused every write, for some seconds, or in 2 tries of 5 for as long as it was watched.

**Cause.** There were two. A store shrank its file only while it saw an alarm, and any store clears the alarms of all. So one could miss its turn, and raise the alarm again with the next write.
And etcd counts the pages that a compaction has freed as used until it has committed again. Under an alarm it may never do so, so no store saw that there was space.

**Fix.** A store also shrinks a file that the next write would take beyond the quota. While an alarm is up and the cell seems full, each store raises and clears a second one, which etcd writes to its database (`store/janitor.rs`).

**Cost.** Three entries a second in the log of a cell that is beyond etcd's quota.

**Tests.** `every_store_shrinks_its_file_once_a_cell_beyond_its_quota_has_been_emptied` (store), and the case `stores/after_a_loss.py full`.
