# A store of the last version reports a loss that did not happen

Status: open

**Found by** a tester, with random faults on stores of two versions.

**How it shows.** All three stores start together. One has an old disk, another's etcd can't start, and the third has `072be367`. All mail is delivered, but earlier calls get an error and end unsettled.
Four such rounds were looked at, and each had these faults and such a host.

**Cause.** That version does not count a disk that has stood down, though its log is there and is covered. It is left with one disk that is no backup. [This version counts it](bug-a-damaged-stores-last-write-was-dropped.md), but the host decides.

**Why it stays.** The gates of this version could only keep that disk from standing down. The cell would then stay down for as long as its etcd can't start, though no write is at risk. It ends when the third store is upgraded.

**Test.** Expected to fail: the case `restores/two_versions.py mixed-false-loss`.
