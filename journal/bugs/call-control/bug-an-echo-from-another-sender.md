# The echo of another sender let a second message come again

Status: mended

**How it showed.** In split history 1065587 each party had two incarnations at once, and both receivers were handed the same two messages. The limit is one.

**Cause.** A receiver takes the next message once the sender has echoed the last receipt, since that sender will not give the last one to anybody else. But here the echo came from the sender's replacement.
The earlier sender had had no receipt, and gave both messages to the other receiver.

**Fix.** With a cell, an echo does not count for a message of an earlier stream. Only the receiver's record does. A page forgets the messages that wait from an earlier tab when it meets a later one: they are stored, carried over, or not acknowledged.

**Cost.** A receiver writes its record once or twice more when the other party restarts.

**Tests.** `an_echo_from_another_sender_lets_no_second_message_come_again` in `crates/core/caller/tests/stories/promise.rs`, and "the echo of a new tab…" in `clients/js/test/control.test.mjs`.
