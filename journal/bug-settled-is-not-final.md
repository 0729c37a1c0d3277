# A message can be acknowledged after its receiver has ended settled

Status: open

**Found by** a tester.

**How it showed.** A tester's sender was offline with a message while the receiver hung up and ended `settled`. The receiver was run again as the sender returned. It was handed the message, which was acknowledged. Nothing was lost.

**Cause.** A record says that its party has said goodbye, and not whether it has settled. So a later incarnation takes whatever comes, and gives receipts.

**Still to try.** Notes and records could say that an incarnation has inherited its goodbye, so that its receipts acknowledge nothing new. To record the settling itself would cost each call a third write.

**Test.** `known_issue_a_party_that_joins_again_after_a_settled_end_…` (the caller's stories).
