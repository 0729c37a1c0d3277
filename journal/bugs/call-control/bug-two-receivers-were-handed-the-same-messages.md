# Two processes of one party were handed the same messages

Status: mended

**How it showed.** In the outside story `lost_state`, a receiver without state was started again while it still ran. Both processes took messages for 280 ms, and the new one handed over a message 79 ms after its sender had had the old one's receipt.
So this was not [the one repeat that can't be helped](bug-one-message-comes-again.md). In a new random test, 33 seeds of 500 repeated other messages than the last, and up to 41 of them.

**Cause.** There were three.

- The sender went on echoing the old incarnation's receipts until it heard of the new one, while the new one handed over what it had from earlier notes.
- An echo let the old one go on through messages that were also in the mailbox, where the new one found them.
- A receiver with a state file did not wait for echoes at all, though a file can be lost or go back.

**Fix.** [Two rules](../../../docs/use/control.md#the-window), for every receiver. A later incarnation takes nothing from notes until the sender has taken it for the live one. A message that may be in the mailbox must be in the receiver's record, which only the live one can write, before the next is handed over.
So that a short stall does not stop delivery during an outage, a sender whose peer is there stores only if its last check was answered.
A large backlog now takes longer than a party lingers, so each message that it deals with extends that.

**Cost.** One message for each round trip, now also with a state file. A write for each message that was stored. In the lab, on an overloaded machine, a party in New York collected 2.4 a second. If messages may have been stored and the cell is down, delivery waits for it. Notes have one more field.

**Test.** `only_the_last_message_that_the_earlier_receiver_was_handed_can_come_again` in `crates/core/caller/tests/stories/receivers.rs`.
