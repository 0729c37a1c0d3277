# Messages came again because a receipt named only the last writer

Status: partly mended

**How it showed.** In history 388887 a receiver took four messages, two by each of two incarnations of their sender. Meanwhile a third had carried them over, and then stored them.
The receiver went back to an old state, and got the first two again. The limit is one.

**Cause.** A message in a later stream is known by its writer's mark and its number. The sender's record named only the last message that had a receipt, and so only the second writer.
The receiver's own record had none of the four, since they had come directly.

**Fix.** When the receipt in a record passes to another writer, the record keeps the last message of the one before, in `passed`. A receiver takes those as dealt with.

**Cost.** A record that names such writers has up to 2 more bytes, and 10 for each. Other records are as they were. No message waits longer. Only the last eight writers fit, where a sender may carry over the messages of fifteen:
if receipts pass more than eight of them before the receiver comes to the new stream, and it then loses its state, the oldest can still come again.

**Also left.** `Progress::merge` can move a receipt's last message back to an earlier writer's. It could before, and this fix makes it commoner: 87 times in the caller's stories, where it was 68.
No story fails by it, but by reading it can put a wrong number in `AlreadyDelivered`. A trial fix left 18 of the 87, and was not kept. Neither this nor the limit of eight has a test.

**Test.** `histories_that_once_broke_it_hold` in `crates/core/caller/tests/stories/histories.rs`.
