# While the cell is down, messages stop after a cut or one slow receipt

Status: open

**Found by** a tester.

**How it showed.** All three stores were killed. A was then offline for 2 s with nothing unread, or B's app took 2 s over one message. B got none of A's later messages while the cell was down, though media flowed. None is lost.

**Cause.** After a cut, a run sends no message until its record shows that it was not replaced. A late receipt makes the sender store the message, and only the receiver's record frees that one's place in the window, which is 1 by default.

**Why it stays.** Both waits keep an answer right. Without the first, a replaced run's messages could overtake its successor's acknowledged ones, if the receiver was offline too. A cure needs the receiver's word that it was not, which notes do not carry. Without the second, a receiver that lost its state would get more than a window again. A larger window avoids it.

**Tests.** Expected to fail: `restarts/cell_down.py cut` and `slow` among [the findings' cases](../../../tests/outside/findings/README.md).
