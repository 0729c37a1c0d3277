# Two messages come again around a hang-up, after both parties have lost state

Status: open

**How it shows.** In histories 504983 and 516178 the cell is down for a while, and a sender goes back to an old copy of its state. Its receiver loses its own, and one of the two hangs up.
Two messages then come again, with the identifiers that they had before. The limit is one. Neither had been acknowledged when the receiver lost its state.

**Cause.** It has not been traced. Probably the sender stores what it carried over as the call ends, without waiting for the other party's answer, [as it must after a mere kill](bug-both-parties-lose-their-receipts.md).
No fix has been tried.

**Tests.** `known_issue_two_messages_come_again_…`, one for each history, in `crates/core/caller/tests/stories/histories.rs`.
