# A receiver without state can get one message again

Status: no fix is possible

**How it shows.** A receiver without a state file crashes after it has handed a message over, and before the receipt has left. Its next incarnation is given that message again.

**Why.** A crash just before the hand-over leaves the same traces at the sender and in the mailbox. Skipping the message would lose it in that case. The same holds with a state file for the message in hand, unless the app saves the checkpoint in its own transaction.

**What was done.** The message has the same `stream` and `seq` both times, in the library, in C and in `connect`. The next message is handed over only once the sender has echoed the last receipt or the record has it, so only one comes again.
That also holds [for an old copy of a state, and while the earlier process still runs](bug-two-receivers-were-handed-the-same-messages.md): a process that is slow to give its receipt leaves the same traces as one that has crashed.
Without a cell, more can come again if [the sender loses receipts that no record has](bug-both-parties-lose-their-receipts.md), or if they wait in [a mailbox of one file](bug-receipts-that-can-not-be-recorded.md).

**Cost.** One message for each round trip to the sender or the store. Each that comes from the mailbox costs a write. An app can trade that for more repeats, with [a window](../../decisions/call-control/a-window-of-messages.md).

**Test.** `a_receiver_without_state_is_given_the_message_in_hand_again`, and the two `…at_most_one…` stories, in `crates/core/caller/tests/stories/promise.rs`.

**Closed** as a true limit: [repeats](../../decisions/testing/twelve-limits.md#repeats).
