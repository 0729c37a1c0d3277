# A torn database hosts though a sound disk has its whole log, and mail is then withheld

Status: mended

**Found by** a tester, who made the tear by editing the database's index.

**How it showed.** One store has a torn copy of a running store, one an old sound backup, and one an empty disk. The torn one hosts, and two stores are left that disagree.
Of 14 acknowledged messages the receiver got none in 10 s, or 11 in another run, with no error. Nothing is deleted.

**Cause.** The tear is seen, but not noted on disk. One brief start of etcd advances the index, and at the next start that disk passes for fit.

It hosted while the old disk was still copying its log.

**Fix.** Such a disk stays at the gate while another store can copy its log, as one with a flipped index did. etcd never starts from it until [its index has been set right](bug-a-host-that-applied-its-log-twice-hid-a-loss.md), so no mark is needed.

**Tests.** `a_database_with_a_wrong_index_leaves_the_start_to_an_old_disk_that_can_copy_its_log` (store), and the case `databases/replayed.py one EMPTY=1`.
