# Messages were acknowledged after the receiver had left

Status: mended

**How it showed.** A party that joined again, or woke from a pause, after the call had ended was acknowledged for messages that nobody fetched. So was one that sent behind its own goodbye: 70 of 100 were lost, and the receiver ended `settled`.

**Cause.** A goodbye that went directly was never stored, and the receiver ignored streams after it.

**Fix.** Every party writes its goodbye into [its record](../../../docs/use/control.md#the-record), and then collects. A sender's fence reads that record. Later incarnations keep the goodbye, and send nothing. A refused party lingers as long as one that hangs up.

**Cost.** A write and a read for each party at the end of each call. In the stories a hang-up takes up to 350 ms, where it took under 250. While a replicated store is down, calls linger and end unsettled.

**Test.** `nothing_is_acknowledged_…`, `the_goodbye_of_an_incarnation_that_woke_…` and `a_refused_party_lingers_…` in `crates/core/caller/tests/stories/promise.rs`, and `histories.rs`.
