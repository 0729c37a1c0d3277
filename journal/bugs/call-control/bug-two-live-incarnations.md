# Two incarnations of a party both lived on

Status: mended

**How it showed.** Two receivers each got about half of the messages, and some twice. A sender that woke from a pause moved to another range of the mailbox, and 14 of its 20 acknowledged messages never came. After 1,024 restarts, a sender's messages were acknowledged and ignored.

**Cause.** Incarnations had no order, so nothing could tell the older one to stop. The receiver kept every stream that it had met, up to a limit.

**Fix.** An incarnation takes over by a compare-and-swap on [its party's record](../../../docs/use/control.md#the-record), which gives its stream a place in the order. The store refuses the earlier one's puts, and the other party ignores its notes. It ends as `superseded`. The receiver keeps one cursor over all streams.

**Cost.** A write for each party as it joins, and for one that joins again a read before it.

**Test.** `an_incarnation_that_wakes_after_a_later_one_took_over_…` in `crates/core/caller/tests/stories/incarnations.rs`, `an_incarnation_that_woke_…` and `the_messages_of_any_number_of_incarnations_arrive` in `promise.rs`, and `histories.rs`.
