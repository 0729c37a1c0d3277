# The edge's own shaping spoiled WebRTC video

Status: partly mended

**How it showed.** At the minimum rate no frame arrived whole. On a long path, video was late for 4 s after congestion had ended.

**Cause.** The shaper passed whole frames of 6 kB, and the policer gave priority to only the first 3.6 kB. The shaper's debt from a low rate outlived
it, and it held video for up to 250 ms whatever the path took.

**Fix.** For a party that the edge shapes, the policer's burst at the minimum rate holds a whole frame. A rise in the rate forgives the debt, and no
wait is longer than the path leaves time for.

What is left: a key frame of 30 kB from a sender that has not slowed down is still split, and then the gap is two frames' time, 1.2 s. A faster refill
was tried, and changed nothing. A burst that held it would put 30 kB ahead of other calls' audio on a link that is already short.

`webrtc-shaper-on-a-long-path` has shown such a gap, of 1.19 s in one call's video, since edges [tell their successors of a party that has left](bug-a-successor-took-an-echo-for-the-party.md).
Its audio goes on, so probably that only changed the timing, but this was not traced. That world is now expected to fail.

**Cost.** Up to 12 kB of such a party's video may have the priority of audio at once, where 3.6 kB had. On long paths a browser's estimator sees less
of a queue before it sees loss.

**Test.** The policer's own test; `known_issue_a_key_frame_that_the_shaper_passes_at_the_minimum_rate_arrives_whole` and `webrtc-shaper-on-a-long-path` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
