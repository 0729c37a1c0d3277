# Without a mailbox, a party that wakes after three replacements is not heard

Status: open

**How it shows.** In history 202525, a process is paused. Three others of its party each greet the other party, and are killed before they have a message stream. The first wakes.
The other party takes nothing more from it, and it is not told that it was replaced. No message is acknowledged, so none is lost. History 229562 ends in the same way.

**Cause.** A party keeps the replay windows of three of the other's incarnations, and refuses the packets of any earlier one (`INCARNATIONS_KEPT` in `seal.rs`). An incarnation learns that it was replaced only from a later stream or from its record, and there is neither.

**What is left to try.** Keep the windows of the incarnation that has the latest stream. Until then, start the process again.

**Test.** `known_issue_without_a_mailbox_a_party_that_wakes_after_three_…` in `crates/core/caller/tests/stories/promise.rs`. The story with two replacements passes.
