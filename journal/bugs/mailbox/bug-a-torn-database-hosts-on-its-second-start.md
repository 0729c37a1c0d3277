# A torn database hosts though a sound disk has its whole log, and mail is then withheld

Status: open

**Found by** a tester, who made the tear by editing the database's index.

**How it shows.** One store has a torn copy of a running store, one an old sound backup, and one an empty disk. The torn one hosts, and two stores are left that disagree.
Of 14 acknowledged messages the receiver got none in 10 s, or 11 in another run, with no error. Nothing is deleted.

**Cause.** The tear is seen, but not noted on disk. One brief start of etcd advances the index, and at the next start that disk passes for fit.

**Tried.** Nothing. The disk could be marked until it is replaced. It was found before [a host that replays its log was made to record a loss](bug-a-host-that-applied-its-log-twice-hid-a-loss.md).

**Test.** Expected to fail: `databases/replayed.py one EMPTY=1`.
