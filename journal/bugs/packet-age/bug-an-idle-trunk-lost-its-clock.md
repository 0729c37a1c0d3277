# The first packets on an idle trunk were dropped as late

Status: mended

**How it showed.** On real processes, an edge was paused for 90 ms. The far edge sent two packets again by the standby, and the caller had them after 30 ms.
But they were said to be 2 s old, so it dropped them, and then dropped the good copies as repeats. That happened in 6 runs of 12.

**Cause.** An acknowledgement gives a lower bound on the clocks' offset, as of the time when the acknowledged datagram was sent. On an idle trunk that can be seconds ago.
The upper bound, which had just been measured, was compared with it as of that earlier time, and so was narrowed by the drift where it should have been widened.
If the round trip was shorter than that drift, 0.1 ms for each second, the bounds seemed to contradict each other. The upper one was dropped, and the datagram's payloads had no known age.
Round trips are that short within a site, and a failover is just when an idle trunk is needed.

**Fix.** The bounds are compared as of now (`trunk/measure/clock_filter.rs`). The lower bound itself is as it was, so no packet seems younger. With the same pause, 12 runs of 12 lost nothing.

**Test.** `the_first_payload_on_an_idle_trunk_within_a_site_has_its_true_age` in `crates/core/trunk/tests/stories/clocks.rs`.
