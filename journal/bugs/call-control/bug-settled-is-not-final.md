# A message can be acknowledged after its receiver has ended settled

Status: mended, but for a mailbox that has lost its disks, where no fix is possible

[One file now has records too](../../decisions/call-control/one-protocol-for-every-mailbox.md), so only a mailbox that has lost its disks is left.

**Found by** a tester.

**How it showed.** A tester's sender was offline with a message while the receiver hung up and ended `settled`. The receiver was run again as the sender returned. It was handed the message, which was acknowledged. Nothing was lost.

**Cause.** A record says that its party has said goodbye, and not whether it has settled. So a later incarnation takes whatever comes, and gives receipts.

**Fix.** Notes and records say that their incarnation has inherited its goodbye, and its receipts then acknowledge nothing new. It may still be handed such a message, since it can't tell which were acknowledged.
To record the settling itself would cost each call a third write.

**What the first fix broke.** A tester's receiver resumed among a sender's last words, which then stayed unacknowledged. The second fix had the state say whether its party had ended settled, which an old copy gets wrong.

**The third** takes that from the record. It says when its writer [still holds a message](../connect/bug-an-expired-run-replaces-a-busy-reader.md), and no party ends settled until it has written one that does not.
So after such a record, or one without a goodbye, a party acknowledges as ever, with or without its state. And one that is hung up on [has no goodbye](bug-last-words-were-given-up.md) until it has the last words.

It removed a flag from the checkpoint, and another change put a field in that place. A tester found that the versions on either side then refused each other's files. The place is now kept (`a_checkpoint_that_ends_with_the_flag_…`).

**Cost.** Without a cell, a party that has hung up itself and joins again leaves the other's last words unacknowledged, though they are delivered. Both parties need this version.

**What is left.** Without a cell, nothing shows a party that has lost its state, or has a copy from before its goodbye, that it has ever hung up. No fix is possible.
With a cell, one history in some 250,000 showed another way. An earlier incarnation of the receiver still ran, and gave a receipt after its replacement had ended settled unheard. The message was delivered, to that earlier one.

**The fourth fix** is for that. Once a sender has read a goodbye in the record, it reports no acknowledgement whose receipt is only from an earlier incarnation. The record, or a note of its writer, has to cover it too.
So a message that an earlier incarnation did have in time can end as `unacknowledged`, if its sender hears of both only after the goodbye.

It rests on the check, which is made as a message is sent. A message that passes that, and is then kept from both the receiver and the cell until the replacement has ended, is still acknowledged by the earlier incarnation's receipt.

**The fifth fix** is [a lease](../../decisions/call-control/a-lease-on-receipts.md). A receipt counts if it comes within 0.5 s of a check, or once a later check is answered. No successor ends settled within 0.5 s of taking over.
Pages had the whole bug, since none of the fourth fix had been made there. They now read the other party's log after each receipt.

**Tests.** `a_party_that_joins_again_after_a_settled_end_…`, `a_copy_of_the_state_from_before_…`, `last_words_are_acknowledged_…` and `and_though_it_has_hung_up_too_…` (the caller's stories), and `recovery/ending.py after-settled` among [the findings' cases](../../../tests/outside/findings/README.md).
The random histories no longer excuse such an acknowledgement where there is a sound cell. `a_replaced_receiver_acknowledges_no_message_…` and `nor_one_that_was_checked_…` are among them, and `a_successor_ends_settled_no_sooner_…` tests the wait. For pages: "a replaced tab has no message acknowledged…" in `window.test.mjs`.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
