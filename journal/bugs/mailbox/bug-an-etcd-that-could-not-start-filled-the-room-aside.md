# An etcd that could not start for a while kept its cell down for good

Status: mended

**Found by** a tester's script.

**How it showed.** The power failed while one store had no vote. Another's etcd could not start for 20 s, since its port was taken. The cell then stayed down, and that store said that it had no room to set its disk aside.

**Cause.** Each exit made it set its disk aside and copy the log anew, until it had four. With no room it could not start afresh, and its own disk was still taken for damaged.

**Fix.** A copy that has never served, and whose last entry the lender has, is deleted and not set aside. A guest with no room tries its own disk again.

**Tests.** `an_etcd_that_can_not_start_for_a_while_sets_one_disk_aside_at_most` (store), and the case `restores/gate.py no-room`.
