# Files that were copied back within ten minutes passed for a power cut

Status: mended

**Since this was written.** [An epoch](../../decisions/mailbox/an-epoch-in-place-of-a-date.md) has replaced the files' times, so snapshots of disks are told too. Only [a restore of every memory](bug-mail-on-disks-that-are-gone.md) is not.

**Found by** a tester.

**How it showed.** It was a known issue. A tester pointed out that the argument for having no fix holds only for snapshots.

**Cause.** A disk was judged only by the time in `held`.

**Fix.** No tool can set when a file was made, or its `ctime`. The file `origin` says when `held` was made, which catches a copy that takes its place, also by a rename.
A copy over the file itself either sets its `mtime`, which then differs from its `ctime`, or keeps no times, which changes the fixed `mtime` of `origin`.
If only etcd's `member` folder is put back, its `ctime` is later than the last write to `held`. A plain `cp` over its files alone leaves the folder untouched, and is [noticed otherwise](bug-a-restore-into-the-member-folder.md).
Comparing `ctime` with the time in the file was not used: after a real power cut the inode can be half a minute newer than the unsynced contents.

**Cost.** If two stores start together after their folders were copied, or given another owner or mode, a possible loss is reported.

**Tests.** `files_that_are_copied_back_are_noticed_however_young_they_are` (store), and those in `store/age.rs`.
