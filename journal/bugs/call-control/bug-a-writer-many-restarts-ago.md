# After many restarts, a message was acknowledged and never sent

Status: mended

**How it showed.** In a story, a party's first incarnation had a message delivered, and its second wrote one that did not leave. It was then restarted 70 times with its latest state, while the other party was away.
With one file, or a cell that was full, the second message was then reported as acknowledged and delivered. It never came.

**Cause.** A checkpoint named its first incarnation and the latest 63. A receipt covers the carried messages of earlier writers, and a writer that was no longer named counted as earlier than all, even than the first.
With one file that came with [dropping what the receiver has had](bug-carried-messages-came-again-with-one-file.md). With a cell it was older.

**Fix** (`ack_carried` in `outgoing.rs`). Such a writer counts as later than the first, and earlier than the others. It costs nothing.

**A second fix.** A party that was restarted 63 times in a row, and reached neither the other party nor a mailbox in any of them, got `StaleState`. Its checkpoint no longer named the writer of its last stream.
A checkpoint now names every incarnation, since the record or the other party may know of any one as the last. That costs up to 5 bytes of state for each restart. The first fix stays, for checkpoints that were already cut.

**Tests,** in `crates/core/caller/tests/stories/receivers.rs`: `a_message_whose_writer_is_many_restarts_ago_is_not_taken_for_delivered` and `a_party_that_restarts_many_times_without_a_stream_is_not_found_old`.
