# With one file, messages that a sender had carried over came again

Status: mended

**How it showed.** The stories of [many writers](bug-a-receipt-named-only-the-last-writer.md) were run with a mailbox of one file. A receiver that lost its state got up to eleven of fifteen messages again, though their sender was there and had its latest state. The limit is one.

**Cause.** A sender had restarted, and the receiver went on through its earlier stream. The sender echoed those receipts, but still sent all that it had carried over in its new stream.
A note names only the last message that has a receipt, and without a cell no record need name the other writers. So a receiver without state took their messages for new.

**Fix.** Without a cell, what was carried over waits until the receiver has come to the new stream. Meanwhile each receipt acknowledges the messages that it covers, and takes them out of that stream. None of it has left by then, so it can be numbered afresh.

**Cost.** Without a cell, those messages leave a round trip after the receiver has come to the new stream, where they used to be waiting for it. No format changes.
What [waits in the file while its sender is gone](bug-receipts-that-can-not-be-recorded.md) can still come again.

**Tests.** `messages_of_as_many_incarnations_as_can_be_carried_over_do_not_come_again` and the one after it, in `crates/core/caller/tests/stories/receivers.rs`, now run with each kind of mailbox. Both fail without the fix, and also without only its wait.
