# `AlreadyDelivered` can name an earlier message after a later one

Status: mended

**Found by** a seeded random test.

**How it showed.** In one of 80,000 random histories, a receiver without state was told of message 2, and then of message 1. Both had been delivered, and neither came again.

**Cause.** A replaced incarnation dealt with message 2 after its replacement had left that stream. The sender's echo names 2, and the record, whose cursor is further, names 1. They have different writers, and nothing says which wrote first.

**Fix.** A second `AlreadyDelivered` is given only for a message that is known to be later: it has the same writer, or the writer of its cursor's stream, or comes with word of the first. The cursor moves as before.

**Test.** `already_delivered_names_no_earlier_message_after_a_later` in `incoming.rs`.
