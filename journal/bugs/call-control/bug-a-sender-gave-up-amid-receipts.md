# After a hang-up, a sender gave up while receipts were coming

Status: mended

**Found by** a tester.

**How it showed.** A tester sent 4,700 messages and hung up. The receiver got 3,814, and both exited with 0.

**Cause.** Only acknowledgements counted as progress, and none came while the receiver worked through stored messages.

**Fix.** Receipts and storing count too. The summary says how many messages were left `unacknowledged`.

**Test.** `a_sender_that_has_hung_up_stays_…` and `a_party_that_leaves_with_messages_unacknowledged_…` (the caller's stories).
