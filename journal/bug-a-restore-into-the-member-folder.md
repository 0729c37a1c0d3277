# A restore into etcd's existing folder is not noticed

Status: open

**Found by** a tester.

**How it showed.** After `cp -a backup/member/* data/member/` on all three, the receiver got no mail and no error.

**Cause.** `is_disk_stale` (`mailbox/src/store/age.rs`) looks at the `ctime` of `member`, and not of what is in it.

**Still to try.** This is untried. Also test the last file of the log: its `ctime` against its `mtime`, and both against `held`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/restores.py inside`.
