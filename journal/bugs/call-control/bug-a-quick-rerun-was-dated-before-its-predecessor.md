# A quick rerun was dated before its predecessor, and ended as superseded

Status: mended

**Found by** CI, in which a test of the library failed once. Ten copies of it on five cores then failed 55 times in 400.

**How it showed.** A party joined, took two messages and was dropped within a few milliseconds, and joined again without state. The second run was admitted and ended as `superseded`, though no other was left. Nothing was lost: a third run would have had the mail.

**Cause.** It came with [the relays' order of runs](../../decisions/call-control/relays-order-a-partys-runs.md), so 0.2.0 does not have it. A relay took a run's start to be its introduction's send time, less its age, and kept the earliest, since "a delay can only make it seem later".
But that send time is an estimate, which takes half of the round trip for the way up. If the handshake's answer was slow, or was read late, the start was dated up to 30 ms too early, and before that of a short run that came first.

**Fix.** The relay uses the latest time at which the introduction can have been sent. Every start is then an upper bound, and a run that begins after the relay has heard another is never the earlier.
Two runs that start within one delay of the way up, before either is heard, can still be taken in either order. One of them goes on.

**Cost.** None in signals or formats.

**Tests.** `a_slow_way_down_does_not_date_…` in the relay's `sightings.rs` fails without the fix. The library's `without_a_state_file_no_message_is_receipted_…` is unchanged, and passed 1,500 runs of 1,500 under the same load.
