# `AlreadyDelivered` can name an earlier message after a later one

Status: open

**Found by** a seeded random test.

**How it showed.** In one of 80,000 random histories, a receiver without state was told of message 2, and then of message 1. Both had been delivered, and neither came again.

**Cause.** A replaced incarnation dealt with message 2 after its replacement had left that stream. The sender's echo names 2, and the record, whose cursor is further, names 1. They have different writers, and nothing says which wrote first.

**Still to try.** Cursors could carry the turn of the last message's writer.

**Test.** `known_issue_already_delivered_can_name_…` in `incoming.rs`. The history's own seed passes since a change of timing.
