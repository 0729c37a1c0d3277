# A receiver that found no record took itself for the first

Status: mended

**How it showed.** In split history 228324, two messages came again. A story made that twenty, all acknowledged. The first receiver was declared to be the first, and never reached the store.
A second one set the same messages aside, and was paused while the first dealt with them. It then woke, hung up, and handed them all over.

**Cause.** An incarnation that found no record did not wait for [the sender to take it for the live one](../../../docs/use/control.md#the-window). But one that is declared the first runs without a record.

**Fix.** Only an incarnation that is declared the first goes without that wait.

**Cost.** Without `is_first_join`, a message that goes directly as its receiver joins waits up to one more round trip.

**Tests.** `a_receiver_that_finds_no_record_…` in `crates/core/caller/tests/stories/promise.rs`, and that history.
