# A sender that carried nothing over was refused as if it had

Status: mended

**How it showed.** In history 54237 a sender was killed with its latest state and nothing unacknowledged. It resumed and said two messages, and the other party lost its state.
The sender got `StaleState`, though with a cell [that is only for several messages that were carried over](bug-both-parties-lose-their-receipts.md). Nothing that was acknowledged was lost.

**Cause.** Once the new messages were known to be no repeats, nothing told them from those of earlier incarnations.

**Fix.** Messages with this incarnation's own mark are not counted. It costs nothing. With a cell, [a later fix](bug-repeats-around-a-hang-up.md) has done away with the count.

**Test.** `histories_that_once_broke_it_hold` in `crates/core/caller/tests/stories/histories.rs`.
