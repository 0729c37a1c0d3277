# A sender took an earlier stream than the one it had asked for

Status: mended

**How it showed.** In history 393361 a cell lost its disks while a party was joining again. Soon none of that party's messages was acknowledged any more, though all was well. Nothing that was acknowledged was lost.

**Cause.** The party had written its record with a stream of turn 3, and was cut off before the answer. The other party read that record. Then the cell lost it.
The first party found no record, and so took turn 2. The other listens only to the latest stream that it knows, and nobody wrote that one.

**Fix.** An incarnation never asks for an earlier stream than it has asked for before. No format changes.

**Cost.** In that case the receiver first asks the mailbox for the end of earlier streams, as after any restart.

**Test.** `histories_that_once_broke_it_hold` in `crates/core/caller/tests/stories/histories.rs`.
