# A receiver without its latest state stuck, or started again

Status: mended, but for [one message](bug-one-message-comes-again.md)

**How it showed.** It never got what was stored behind a message that had gone directly, and ended `settled`. Or it was given everything in the mailbox a second time.

**Cause.** Only the sender knew how far receipts had come.

**Fix.** Both parties' [records](../../../docs/use/control.md#the-record) say so. A fragment that is stored beyond a gap is acknowledged only once the sender's record has passed the gap. A receiver records how far it has come through what is stored. A sender saves its state after a receipt too, which the random histories showed to be needed.

**Cost.** One more write when a sender turns to the mailbox, and one for each batch that a receiver collects. A sender with a state file syncs it once more for each receipt.

**Test.** `a_receiver_without_state_…` and `a_receiver_with_old_state_…` in `crates/core/caller/tests/stories/promise.rs`, and `histories.rs`.

**Closed** as a true limit: [repeats](../../decisions/testing/twelve-limits.md#repeats).
