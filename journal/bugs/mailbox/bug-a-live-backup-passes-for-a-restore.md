# A live backup makes sound stores report a loss

Status: mended

**Since this was written.** [An epoch](../../decisions/mailbox/an-epoch-in-place-of-a-date.md) has replaced the tests of files' times. Test: `no_clock_and_no_copying_of_files_invents_a_loss` (store).

**Found by** a tester.

**How it showed.** Running stores were backed up with `tar --atime-preserve` or `cp -al`, and then restarted together. The receiver got all its mail, and the error that some may be lost. It came with [the fix for restores into `member`](bug-a-restore-into-the-member-folder.md).

**Cause.** `is_own_log` (`mailbox/src/store/age.rs`) wants the last log file's `ctime` within 100 ms of its `mtime`. `held` heals, since it is written each second, and a quiet log does not.

**Fix.** A log whose `ctime` is no later than the last write to `held` was changed while its store ran, and is its own. A restore at that time is left to [the note `reached`](bug-a-restore-into-the-member-folder.md).

**What is left.** Such a backup of a store that is stopped, or in its last second, leaves the same traces as files that are copied back. A possible loss is then reported if two stores start together.

**Why there is no fix.** A hard link also raises a file's number of links, and changes no folder. But suppose that the links are made, and an older backup is then copied over each file with `cp -p`.
Each file has the same inode and links, a `ctime` later than its `mtime`, and an unchanged folder, just as without that restore. So a rule that excuses the links hides that restore.

**Tests.** `a_backup_that_touches_a_running_stores_files_does_not_make_them_stale` (`store/age.rs`), and the cases `restores/sound_stores.py backup`, with and without `--tar`.
Expected to fail: `known_issue_a_backup_by_hard_links_…`. `files_that_have_hard_links_and_are_restored_in_place_are_stale` needs the opposite answer.
