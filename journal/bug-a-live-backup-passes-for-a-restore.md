# A live backup makes sound stores report a loss

Status: open

**Found by** a tester.

**How it showed.** Running stores were backed up with `tar --atime-preserve` or `cp -al`, and then restarted together. The receiver got all its mail, and the error that some may be lost. It came with [the fix for restores into `member`](bug-a-restore-into-the-member-folder.md).

**Cause.** `is_own_log` (`mailbox/src/store/age.rs`) wants the last log file's `ctime` within 100 ms of its `mtime`. `held` heals, since it is written each second, and a quiet log does not.

**Still to try.** This is untried. Count the log as a copy only if its `ctime` is also later than `held` and `ONE_RENEWAL`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/sound_stores.py backup` and `restores/sound_stores.py backup --tar`.
