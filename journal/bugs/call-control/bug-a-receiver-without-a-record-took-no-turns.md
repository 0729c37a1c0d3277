# A receiver that could not write its record was handed every message at once

Status: mended

**How it showed.** In a call whose name had been used before, twenty messages came directly, and the receiver lost its state before a receipt had left. All twenty came again. The same held with one file on a full disk.

**Cause.** Such a receiver must not wait for its record, or it would never collect stored mail. That lifted both [rules of one message at a time](../../../docs/use/control.md#the-window), even for messages that came directly and need no record.

**Fix.** It goes without a wait only for messages that it has seen in the mailbox.

**Cost.** These calls too get one message for each round trip.

**Test.** `a_receiver_that_can_not_record_…` in `crates/core/caller/tests/stories/promise.rs`.
