# While the cell was down, a replaced tab repeated a message without its mark

Status: mended

**Found by** reading the change that took needless marks off [held messages](bug-held-messages-waited-while-the-cell-was-down.md). It is that change's bug.

**How it showed,** in virtual time. A tab holds an acknowledged message, and it and the sender go offline for two or three seconds. A second device reads the message and is closed, and the cell dies.
The first tab then got the message without `mayBeRepeat`. So did one that a cut had left with the sender, apart from its successor and the mailbox.

**Cause.** The sender's answer to a probe counted as proof unless the sender or a relay had told of another tab. But a successor needs only the mailbox, and a tab that is offline misses its relay's word.

**Fix** (`clients/js/src/control/control.js`). That part of the change is undone: a message that only a probe lets through has the mark again. It still waits if another tab has been seen.

**Cost.** A party with one tab gets such marks too. No rule can avoid both: the tab and its sender see the same in either case, so it must mark the message in both, in neither, or wait.
A fresh message has no mark, nor has one that its sender has not tried to store, unless the line is slower than the lease.

**Tests.** "if nobody knows of both tabs, the repeat has its mark" and the one after it, in `clients/js/test/lease.test.mjs`. Tests of the limit: "it comes with the mark if its sender is heard".
