# While the cell is down, messages stop after a cut or one slow receipt

Status: partly mended

**Found by** a tester.

**How it showed.** All three stores were killed. A was then offline for 2 s with nothing unread, or B's app took 2 s over one message. B got none of A's later messages while the cell was down, though media flowed. None is lost.

**Cause.** After a cut, a run sends no message until its record shows that it was not replaced. A late receipt makes the sender store the message, and only the receiver's record frees that one's place in the window, which is 1 by default.

**Fix, for the cut.** If that read has had no answer for 1.2 s, the run asks the other party to vouch for it (`Vouching` in `control/notes.rs`). That does so if it has been neither paused nor cut off since it read the records, and so would have heard a later run.
The run then sends directly. `acked` still waits for the record. Both parties need this version, and if both were cut off they still wait.

**What is left** is the slow receipt with a window of 1, and no fix keeps the limit on repeats. The stored message has no receipt in either record, so a later run without state would fetch it again. If the next message were handed over, and the run were killed before its receipt had left, that would come again too.
That is two with a window of 1. The receiver can't tell a cell that is down from one that only it can't reach, nor whether the put was taken. A larger window goes on, with one place less.
[The relays' word](bug-late-notes-give-no-lease.md) would not help here. It could show only that no later run exists now, and this is about one that may start after a kill.

**Tests.** `after_a_cut_a_party_sends_on_the_others_word_…` and the next (the caller's stories), and `restarts/cell_down.py cut`. Expected to fail: `restarts/cell_down.py slow` among [the findings' cases](../../../tests/outside/findings/README.md).
