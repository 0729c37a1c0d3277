# A sender that was there could not make up for what had expired

Status: mended

**How it showed.** 17 messages of 16 KiB were stored and expired. Their sender was still there when the receiver joined, and none arrived.

**Cause.** Beyond 256 KiB, the sender discarded fragments that the mailbox had acknowledged.

**Fix.** It keeps every fragment until it is delivered, and pushes back at 5 MiB.

**Cost.** Up to 5 MiB of memory for a party whose peer is away.

**Test.** `a_sender_that_is_there_can_make_up_for_whatever_expired` in `crates/core/caller/tests/stories/promise.rs`.
