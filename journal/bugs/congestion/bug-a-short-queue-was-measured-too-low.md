# A short queue was measured far too low, and audio was dropped for it

Status: mended

**How it showed.** Seeds 73003976 and 73004651 of the first sweep. The only link narrowed behind a queue of 100 ms. Its audio fitted, but half of it was dropped for 1.3 to 1.6 s.

**Cause.** [The brake](bug-deep-queue.md) measures a link while its queue drains, and the result replaces the estimate. A short queue gives few samples: in the seed that was traced, 0.7 Mbit/s replaced 1.3, where the audio needed 1.4.

**Fix.** A queue of under 120 ms does not take a first estimate below what the audio and the least video need, nor further below.
At first it also raised one to that. Links that really were narrower were then overfilled, and one seed in 40 of `congested-twice` had a trickle of audio. Now none of 120 has.

**Cost.** If the first estimate is too high, the link is overfilled for about a round trip more.

**Test.** `the_rough_measurement_of_a_short_queue_costs_no_audio` in `crates/testing/sim/tests/recovery/swept.rs`.
