# A party that had joined without a record was taken for one that never had

Status: mended

**How it showed.** In history 388714 a receiver with `is_first_join` took four messages, and was killed before it had written its record. Their sender went back to a state from before it had heard of that receiver.
It stored two of them again, which were not yet acknowledged, and the receiver came back without state and got both. The limit is one.

**Cause.** A sender that resumes [holds what it carried over](bug-both-parties-lose-their-receipts.md) until the other party shows that it has kept its state.
It did not if that party had no record and the checkpoint did not name it, since nothing could then have been delivered. That is not so for a declared first join.

**Fix.** The sender's own record says which of the other party's streams it was reading. If that is a declared first join, it names the other party's lineage, just as the checkpoint would have.

**Cost.** Such a sender now waits for the other party's answer, and gets `StaleState` if that has lost its state, like any other.

**A second fix.** Messages still came again if neither party's record showed that they had met. With a cell, [a burst now waits for the record of each receipt](bug-repeats-around-a-hang-up.md), and the sender no longer waits for that answer.

**Tests.** `histories_that_once_broke_it_hold` in `crates/core/caller/tests/stories/histories.rs`, and `at_most_one_message_comes_again_after_a_first_join_that_no_record_shows` in `promise.rs`.
