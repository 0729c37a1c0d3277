# Without a mailbox, a party that woke after three replacements was not heard

Status: mended

**How it showed.** In history 202525, a process was paused. Three others of its party each greeted the other party, and were killed before they had a message stream. The first woke.
The other party took nothing more from it, and it was not told that it was replaced. No message was acknowledged, so none was lost. History 229562 ended in the same way.

**Cause.** A party kept the replay windows of three of the other's incarnations, and refused the packets of any earlier one. An incarnation learns that it was replaced only from a later stream or from its record, and there was neither.

**Fix.** Every incarnation's windows are kept (`seal.rs`), since any may only be paused. A packet without a salt is still tried with the last three keys only, and notes always have a salt.

**Cost.** About 1 kB for each restart of the other party, of which a call allows 1,024.

**Tests.** `so_is_one_that_wakes_after_three_or_more` in `crates/core/caller/tests/stories/promise.rs`, and those histories.
