# While the cell was down, a page was not handed messages that it held

Status: partly mended

**Found by** a tester, on real relays. [The lease](bug-a-replaced-tab-repeated-without-a-mark.md) caused it, and no release has it.

**How it showed.** A slow listener got one of three acknowledged messages until the cell was back. With a round trip of over a second between the pages, no message came.

**Cause.** The sender's word never counted for a stored message, and on a slow line it ran out before it came.

**Fix.** Once the mailbox is silent, [the answer to a probe](bug-last-messages-were-lost-while-the-cell-was-down.md) holds for any message, and for at least 100 ms. That entry has the cost.

If the sender has gone too, nothing can tell a tab whether it was replaced. So once both have been silent for about 5 s, while an edge answers, it is handed the message with `mayBeRepeat`.
A message that only a probe lets through has that mark too: a later tab that the sender does not know of may have fetched it.

**Cost.** During an outage, a party with one tab gets marks on messages that are no repeats, though only the first after a restart should have one. The library asks its relays which runs they have seen, and so needs no mark. Pages can't yet.
For the same reason, a replaced tab that reaches only its edge can hand over, marked, a message that has expired since it came, after its successor has had later ones. One random history showed that (seed 700860).
As before the lease, only one window comes until the mailbox is back.

**Tests.** "and an acknowledged message that it holds" and "a page whose line is slower than the lease…" in `clients/js/test/lease.test.mjs`.
So are "and so it is if the sender has gone" and "those have the mark…". Expected to fail: `known_issue_a_page_with_one_tab_gets_a_mark_…` and `known_issue_a_replaced_tab_that_hears_nobody_…`.
