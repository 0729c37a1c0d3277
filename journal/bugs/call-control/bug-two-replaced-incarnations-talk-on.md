# Two replaced incarnations went on talking to each other

Status: mended

**How it showed.** In the random histories, both parties were paused and replaced, and both old incarnations woke. They heard each other, so neither asked the mailbox. Their messages were acknowledged by receipts, and overtook those that a replacement had stored. Nothing was lost. One replaced sender is enough, if the receiver never heard its replacement.
A first fix read the record after a pause of over 1.5 s, or a cut of over 1 s. Shorter ones went unnoticed (seeds 52101 and 88608), and so did a partition with no pause at all. A web page had the same bug.

**Cause.** A receipt was taken to show that its message came in order. It shows only that some incarnation of the other party has the message.

**Fix.** The app is told of an acknowledgement only after [a read of the record](../../../docs/use/control.md#the-record), sent after the message was written, has named this incarnation. A replacement takes over before it is acknowledged anything, so the read sees it. No clock is involved.
A checkpoint keeps the receipts that still wait for that, and only the heir of the last incarnation may announce them. Seed 88608 then showed that a copy of a state from before it was found to be old passed for that heir, so the record now holds the verdict.

A page does the same. It also stores a record as it loads, since otherwise an earlier tab could go on storing unseen. A page that finds its unacknowledged messages passed over drops them, and ends as `superseded`.
The reads after a pause stay. They keep most such messages from being delivered at all.

**Cost.** At most one read for each message, sent beside it; an acknowledgement takes the longer of the two round trips. One more sync of a state file, if the read is the slower. A write for each load of a page.
**While a cell is down, messages are delivered but not acknowledged,** even after `--first-join`. Fleets with one file or no mailbox pay nothing.

Some such loss can't be avoided. Two parties that can't reach the store can't tell an outage from a partition with a replacement at work beyond it. The replacement can't tell a dead predecessor from one that talks on. One side must wait.
If the replacement waited for the other party's word, a call whose two parties had both restarted could never use the mailbox again. A lease costs about as many reads as this, at one message in 30 s, and relies on clocks.

**Test.** `two_replaced_incarnations_that_noticed_no_pause_…` and `a_sender_that_stays_in_touch_…` in `crates/core/caller/tests/stories/promise.rs`, and `a_copy_from_before_the_verdict_…` in `control.rs`.
"a tab that noticed no outage…" and "an earlier tab that reaches only the store…" in `clients/js/test/control.test.mjs`.
