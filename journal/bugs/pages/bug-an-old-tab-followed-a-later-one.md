# A message of an old tab was acknowledged after those of a later one

Status: mended, but for a mailbox that has lost its records

[Clocks no longer decide](../../decisions/call-control/only-a-fresh-start-takes-over.md), and [one file keeps a log too](../../decisions/call-control/one-protocol-for-every-mailbox.md). The rest of this entry is from before that.

**How it showed.** A page said a message that nobody heard. A new tab joined, and had two acknowledged. Then the first storage was loaded again, or the first tab woke, and its message was delivered and acknowledged after those two.
That took a mailbox of one file, or none. With a cell it took two later tabs, which both wrote between the old storage's read of the mailbox and its first write.

**Cause.** Only a record in a cell told a page that a later tab had run. The other page did so only for a tab that was still open, and forgot it when it was loaded again.
In a cell, the second later tab replaced the first one's summary with one that had no receipt.

**Fix.** Each note names the latest incarnation of which its page has handled a message. An earlier tab then ends as `superseded`. So does a page that carries messages from before that incarnation, and none of its own: it drops them first.
A record passes on the last receipt of the record before, unless its writer has a later one.

**Cost.** Notes have one more field. A piece of a message has 690 bytes, where it had 740. That also makes room for the longest header, which did not fit if it held a refusal and numbers of five digits.

**What is left.** Two tabs that never heard of each other are ordered by their clocks. If the later one's is behind by more than the time between them, it counts as the earlier.
Without a cell, the other page is the only witness, and it may lose its storage too. In both cases every disk is just as it would be if the waiting message were the latest, and then it must be delivered.

**Tests.** In `clients/js/test/control.test.mjs`: "a message that nobody heard does not follow…", "but it is delivered if no later tab has run", "a replaced tab has no message acknowledged, though the other page has been loaded again", "old storage gives up its messages…" and the random "whatever storage a sender returns with…".
Tests of the limit: "no order holds across a loss that takes the cell and both pages back, and both are told of it".

**A cell that has lost its records** is no better than none here. Seeds 50214 and 8806566 of `histories.test.mjs` show that, with old storage at both pages, as does the last expected failure in `doubt.test.mjs`. Both pages have had the error by then. All three witnesses have gone back to before the later tab, so no fix is possible.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
