# While the cell was down, a page was not handed messages that it held

Status: no fix is possible for what is left

**Found by** a tester, on real relays. [The lease](bug-a-replaced-tab-repeated-without-a-mark.md) caused it, and no release has it.

**How it showed.** A slow listener got one of three acknowledged messages until the cell was back. With a round trip of over a second between the pages, no message came.

**Cause.** The sender's word never counted for a stored message, and on a slow line it ran out before it came.

**Fix.** Once the mailbox is silent, [the answer to a probe](bug-last-messages-were-lost-while-the-cell-was-down.md) lets any message through, [with the mark](bug-a-probe-let-a-replaced-tab-repeat-unmarked.md), and holds for at least 100 ms. That entry has the cost.

As in the library, that answer does not count once another tab has been seen, until the mailbox has answered a question from 4 s later. Two can see one:

- A relay, which gives the tab's socket to the other and closes it with code 4002. Every load now names itself for that.
- The sender. A probe makes it read the mailbox, which it may still reach, and its notes say if a later tab has written there.

**Tried, for a sender that has gone.** The tab then hears nobody, just as one does that was cut off and replaced.

| rule | why it is not in |
|---|---|
| Hand the message over with the mark, after 5 s | A replaced tab handed over an expired message after its successor had had later ones (seed 700860) |
| The same, but only within 15 s of the mailbox's last answer. A successor that learns of lost mail waits that long | That keeps the order, and covers only the start of an outage. But each reload waits 15 s in a cell that is in doubt, and two tests of new tabs there failed. Without the wait in such a cell, mail that it has lost can come out of order |

**Cost.** A read of the mailbox by the sender for each 400 ms of probes, and one by a tab that has lost a socket to another. If a second tab opens during an outage, the first waits for the mailbox with what only a probe would let through.
As before the lease, only one window comes until the mailbox is back.

**What is left.**

- If the sender has gone too, held messages wait for the mailbox, [as in the library](../call-control/bug-late-notes-give-no-lease.md).
- If it has not, a party with one tab can get marks, though only a restart should bring any.

**Tests.** In `clients/js/test/lease.test.mjs`: "and an acknowledged message that it holds", "a page whose line is slower than the lease…", "a replaced tab that hears nobody…", and "a tab that reaches only the other page…" with those after it.
Tests of the limit: "a held message waits for the mailbox if its sender has gone" and "it comes with the mark if its sender is heard".

**Closed** as a true limit: [wait or mark](../../decisions/testing/twelve-limits.md#wait-or-mark).
