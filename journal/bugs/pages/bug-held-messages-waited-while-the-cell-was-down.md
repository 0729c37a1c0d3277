# While the cell was down, a page was not handed messages that it held

Status: partly mended

**Found by** a tester, on real relays. [The lease](bug-a-replaced-tab-repeated-without-a-mark.md) caused it, and no release has it.

**How it showed.** A slow listener got one of three acknowledged messages until the cell was back. With a round trip of over a second between the pages, no message came.

**Cause.** The sender's word never counted for a stored message, and on a slow line it ran out before it came.

**Fix.** Once the mailbox is silent, [the answer to a probe](bug-last-messages-were-lost-while-the-cell-was-down.md) holds for any message, and for at least 100 ms. That entry has the cost.

As in the library, that answer does not count once another tab has been seen, until the mailbox has answered a question from 4 s later. Two can see one:

- A relay, which gives the tab's socket to the other and closes it with code 4002. Every load now names itself for that.
- The sender. A probe makes it read the mailbox, which it may still reach, and its notes say if a later tab has written there.

**Tried, and undone.** Such a message was handed over with `mayBeRepeat`, and after 5 s even if the sender had gone too. A party with one tab then got marks, though only a restart should bring any.
And a replaced tab that heard nobody handed over an expired message after its successor had had later ones (seed 700860).

**Cost.** A read of the mailbox by the sender for each 400 ms of probes, and one by a tab that has lost a socket to another. If a second tab opens during an outage, the first waits for the mailbox with what only a probe would let through.
As before the lease, only one window comes until the mailbox is back.

**What is left.**

- If the sender has gone too, held messages wait for the mailbox. The library then asks all its relays, and counts their word only if nothing shows a cut. A page's socket has no such question.
- A cut may leave a tab and the sender on one side, and its successor and the mailbox on the other, with no relay in common. The first sees just what a party's only tab sees in an outage, and can repeat a window without marks. [The library has the same limit](../call-control/bug-repeats-without-a-mark.md).

**Tests.** In `clients/js/test/lease.test.mjs`: "and an acknowledged message that it holds", "a page whose line is slower than the lease…", "a page with one tab gets no mark…", "a replaced tab that hears nobody…", and "a tab that reaches only the other page…" with those after it.
Expected to fail: `known_issue_a_held_message_waits_…` and `known_issue_a_replaced_tab_repeats_without_a_mark_…`.
