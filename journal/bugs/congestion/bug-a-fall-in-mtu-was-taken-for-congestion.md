# A fall in a link's MTU was taken for congestion

Status: partly mended

**How it showed.** Seed 73002344 of the WebRTC sweep, and 3 of 600 fresh seeds. A long link's MTU fell, and video stopped for 1.1 to 1.6 s.

**Cause.** A trunk finds the black hole in a round trip, but the link's estimator counts the same losses. It sometimes cut first, to what had arrived: 0.8 Mbit/s of 5.
A cut stands if the loss then ends, which it did, since the trunks had begun to split their datagrams. So the link shed all its calls.

**Fix.** When a trunk's black hole has stood for 70 ms, with no long datagram arriving, the estimator forgets the loss, and undoes a cut that rests on it and is not yet confirmed. It does not if delay has risen, or the link was already limited.

**Cost.** A policer also drops long datagrams first, and can look like a black hole. Its cut can then come a round trip later. So this is allowed only once in 10 s.
In a world of WebRTC calls whose policer passes 60% of the load, 26 of 130 seeds break promise 1, against 25 before.

That cost proved to be [much higher on long links](../../decisions/one-hop/the-onset-of-a-policer.md), so a black hole now counts only if all the link's trunks share it.

**Tried first.** Without the wait of 70 ms it was 32. On 1,000 sweep seeds from 75,000,000, that form mended three worlds with a fall in MTU and five congested ones, but broke six congested ones, five of them behind policers.
With the wait, the three stay mended, and four of the six pass again.

**A second fix.** In one world, 6 seeds of 120 still had a gap, and each change of timing moved them. In the three that were traced, the gateway that had cut took delay to have risen.
That test tripped at a quarter of the detector's threshold, or 5 ms. In a black hole few datagrams come back, so jitter probably moves the least delay that far. It now takes the 0.6 that the detector elsewhere allows for jitter, and none of the 120 fails.

**What is left.** In two worlds of large sites, the first form left 3 seeds of 24, as before, and in one of those the link shed its calls all the same. They were not traced.

**Test.** `a_long_link_whose_mtu_falls_is_not_taken_for_a_narrow_one`, in `crates/testing/sim/tests/recovery/swept.rs`.
The first world has a later fault too, a short queue, in which video still stops as [in other narrow links](../webrtc/bug-webrtc-shaper-spoils-video.md). `known_issue_a_browsers_video_stops_when_a_long_link_narrows_behind_a_short_queue` shows this.
`a_browsers_video_survives_a_fall_in_mtu_on_seed_10` fails without the second fix.
