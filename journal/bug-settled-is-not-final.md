# A message can be acknowledged after its receiver has ended settled

Status: partly mended

**Found by** a tester.

**How it showed.** A tester's sender was offline with a message while the receiver hung up and ended `settled`. The receiver was run again as the sender returned. It was handed the message, which was acknowledged. Nothing was lost.

**Cause.** A record says that its party has said goodbye, and not whether it has settled. So a later incarnation takes whatever comes, and gives receipts.

**Fix.** Notes and records say that their incarnation has inherited its goodbye, and its receipts then acknowledge nothing new. It may still be handed such a message, since it can't tell which were acknowledged.
To record the settling itself would cost each call a third write.

**What the first fix broke.** A tester's receiver resumed among a sender's last words, which then stayed unacknowledged. A state now says whether its party has ended settled, and one that has not acknowledges as ever. An old copy from between the goodbye and the end can't tell, and does too. Only a third write to the record would show it.

**Cost.** One more sync at a settled end. If a party joins again without its state between its goodbye and its end, the other's last words may be delivered and stay unacknowledged. Both parties need this version.

**Tests.** `a_party_that_joins_again_after_a_settled_end_…` and `last_words_are_acknowledged_…`, the expected failure `known_issue_a_copy_of_the_state_from_before_…` (the caller's stories), and `recovery/ending.py after-settled` among [the findings' cases](../tests/outside/findings/README.md).
