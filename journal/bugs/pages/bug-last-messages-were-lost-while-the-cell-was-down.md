# While the cell was down, a page missed the last messages of one that hung up

Status: mended

**Found by** a tester, on real relays. [The lease](bug-a-replaced-tab-repeated-without-a-mark.md) caused it, and no release has it.

**How it showed.** A page sent a message and hung up. If the receiver was held up for over a second, or the sender was of 0.2.0, the receiver ended without the message.

**Cause.** A page that hangs up begins to store its messages, and echoes no question until that is done. So nothing renewed the receiver's lease.

**Fix** (`clients/js/src/control/lease.js`). A page that lacks its lease sends probes: empty batches, which a page of any version confirms.
Once they have been answered for a second and the mailbox has not, an answer holds for any message, as in the library. A break in the answers starts that second again.

**Cost.** Such a message waits for about 1.5 s, with four probes a second. It has `mayBeRepeat`, since a tab unknown to the sender may have fetched it. It waits for the mailbox [if another tab has been seen](bug-held-messages-waited-while-the-cell-was-down.md).

**Tests.** "while the mailbox is down, a page is handed the last messages…" and "a replaced tab does not take answers that were held up…" in `clients/js/test/lease.test.mjs`.
