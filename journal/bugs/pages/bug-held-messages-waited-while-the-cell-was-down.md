# While the cell was down, a page was not handed messages that it held

Status: partly mended

**Found by** a tester, on real relays. [The lease](bug-a-replaced-tab-repeated-without-a-mark.md) caused it, and no release has it.

**How it showed.** A slow listener got one of three acknowledged messages until the cell was back. With a round trip of over a second between the pages, no message came.

**Cause.** The sender's word never counted for a stored message, and on a slow line it ran out before it came.

**Fix.** Once the mailbox is silent, [the answer to a probe](bug-last-messages-were-lost-while-the-cell-was-down.md) holds for any message, and for at least 100 ms. That entry has the cost.

**What is left.** If the sender has gone too, nothing can tell a tab whether it was replaced. Its messages wait for the mailbox, and if it ends first it ends unsettled.

**Tests.** "and an acknowledged message that it holds" and "a page whose line is slower than the lease…" in `clients/js/test/lease.test.mjs`.
Expected to fail: `known_issue_a_held_message_waits_for_the_mailbox_if_its_sender_has_gone`, in the same file.
