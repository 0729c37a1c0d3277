# Messages came again because a receipt named only the last writer

Status: mended

**How it showed.** In history 388887 a receiver took four messages, two by each of two incarnations of their sender. Meanwhile a third had carried them over, and then stored them.
The receiver went back to an old state, and got the first two again. The limit is one.

**Cause.** A message in a later stream is known by its writer's mark and its number. The sender's record named only the last message that had a receipt, and so only the second writer.
The receiver's own record had none of the four, since they had come directly.

**Fix.** When the receipt in a record passes to another writer, the record keeps the last message of the one before, in `passed`. A receiver takes those as dealt with.

**What that left.** Only eight writers fitted, where a sender may carry over the messages of fifteen. With fifteen, a receiver that lost its state after 13 messages got three of the oldest again.
A receiver whose own list of sixteen writers was full ignored `passed` altogether. Now a record has room for sixteen, and a receiver keeps what records have named apart from its own list.
A sender that would carry over the messages of more than fifteen gets `StaleState` and sends nothing, as before.

**`AlreadyDelivered` could name a wrong number.** When a receiver learned of an earlier writer's message, and knew of the last one already, `Progress::merge` made the earlier one the last. Now the last stays the last.

**Cost.** A record that names such writers has up to 2 more bytes, and 10 for each. The largest has 536 bytes and not 448, so proxies need this version. No message waits longer.

**Tests.** `histories_that_once_broke_it_hold` in `crates/core/caller/tests/stories/histories.rs`. Every history now also judges `AlreadyDelivered`, and `news_of_an_earlier_writer_leaves_the_last_message_the_last` in `incoming.rs` shows the cause.
In `receivers.rs`: `messages_of_as_many_incarnations_as_can_be_carried_over_do_not_come_again`, and the two after it.
Since [a receiver records what it takes from a replaced sender](bug-repeats-around-a-hang-up.md), those and the histories pass without `passed`. `a_receiver_takes_no_message_again_that_its_senders_record_has_passed` in `incoming.rs` fails without it.
[With one file](bug-carried-messages-came-again-with-one-file.md), such messages still came again.
