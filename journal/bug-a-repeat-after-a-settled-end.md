# A message comes again after its receiver has ended settled

Status: open

**How it shows.** In split histories 648402 and 683245, a receiver is handed a stored message and ends `settled`. A later incarnation, started without the latest state, is handed it again, with the same identifier.
In both the cell is down for a while, and a replaced incarnation runs on. They are the only two that broke, of 100,000 plain and 100,000 split histories from 600,000 at `4413b62`. Both break at `6e28a7f` too.

**Cause.** It has not been traced, and no fix has been tried. A settled end should mean that the mailbox knows how far the receiver came.

**Tests.** Two named `known_issue_a_message_comes_again_after_a_settled_end_…`, in `crates/core/caller/tests/stories/histories.rs`.
