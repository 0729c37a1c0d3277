# A gate went on hiding its log, and acknowledged mail was lost with only one disk gone

Status: mended

**Found by** a tester, before any release had it.

**How it showed.** A store [hid its log from one of `857a11e`](bug-a-damaged-stores-last-write-was-dropped.md). That one was then replaced by an empty store, while the third answered nothing for some seconds.
The third, which had lagged, started the cell alone, and the receiver got none of three acknowledged messages. With the third emptied instead, a loss was invented.

Two fixes that ended the hiding sooner each left a way to lose mail. A paused gate's port answered before the gate had looked again.
And after one failed look, or a restart, the log was shown again. The earlier gate then stood down, and [the last write was lost](bug-a-damaged-stores-last-write-was-dropped.md), with no error.

**Cause.** A choice that a gate had made beside two disks was applied beside others, and by gates that needed no such help. While it had made none, it showed what was not safe to show.

**Fix.** (`store/gate/earlier.rs` and `Report::told_at`.)
- Gates of this version always get the truth, in a field that earlier ones ignore.
- What earlier gates get follows from the three reports alone, so a restart forgets nothing.
- Unless its last look found all three waiting, no two of a gate's reports are alike. No version hosts then, since each wants two equal polls. A first try said that it was inside instead. That kept the cell down, since a store comes to the gate only if it sees another wait.
- The log is hidden behind an earlier history, so its disk still counts as one that is no backup.

**Cost.** A decision that other disks could make wrong lapses 3 s after its look began. While a look takes longer, an earlier store that alone has the last entry, or is beside an unfit one, does not host until it is upgraded.
An earlier gate can't be asked to check a decision. So it can still act on one if the disks change within those 3 s, while the look hangs. No run has shown that.

**Tests.** Those in `store/gate/earlier.rs`, and the cases of `restores/lapse.py`, `restores/hidden.py` and `restores/hidden_and_paused.py`.
