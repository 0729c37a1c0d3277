# A WebRTC call that failed over past a live sibling was recorded as usable

Status: mended

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), once, at `f169e02a`.

**How it shows.** Both parties' edge was killed, and they went to another site. Each had a gap of 442 ms, and lost 3% of its audio. The record says "usable", "0.0% lost" and "longest gap 29 ms".

**Cause.** No meter sees both ends of such a gap, so the new edge notes a fixed one (`edge/src/history.rs`). It did so only if every relay at the former site was silent, to tell a failure from a drain.
Here the sibling ran, but [the parties did not know of it](../webrtc/bug-a-call-minted-in-a-restart-has-no-sibling.md).

**Fix.** It asks whether the former edge is silent.

**Test.** `the_record_has_the_gap_of_a_webrtc_party_that_left_a_site_whose_other_relay_runs`. `tests/outside/at_peak.py` now fails if a call with a gap of 300 ms is recorded as usable. It meets this case only by chance.
