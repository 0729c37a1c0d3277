# The edge's own shaping spoiled WebRTC video

Status: partly mended

**How it showed.** At the minimum rate no frame arrived whole. On a long path, video was late for 4 s after congestion had ended. Later, one seed in 25 of the WebRTC sweep
still had a gap in video of 1.2 s or more, on a congested link. All this concerns a sender that has not slowed down. The simulator's never does.

**Cause.** The shaper passed whole frames of 6 kB, and the policer gave priority to only the first 3.6 kB. The shaper's debt from a low rate outlived
it, and it held video for up to 250 ms whatever the path took.

Then a frame passed only every 600 ms, so that the loss of one broke the promise: a key frame, or any packet on a last mile. That, and no change in the election, was the gap of 1.19 s in `webrtc-shaper-on-a-long-path`.
And the parties that one link had cut down all sent their frames at the same moment. Those queue as audio, which may not wait, so their ends expired.

**Fix.** A rise in the rate forgives the debt, and no wait is longer than the path leaves time for. However low the rate, a frame passes every 240 to 340 ms, at random, with its packets 25 ms apart.
The policer gives priority to 12 kB of each. Two more frames go between those as best effort.

**Cost.** Such a party's video may take up to 320 kbit/s with the priority of audio, where it took 96; at 1.5 Mbit/s it takes about 170. On long paths a browser's estimator sees less of a queue before it sees loss.

**What is left.** A link with a policer, or one that loses a quarter of its packets, drops some packet of most frames for as long as its gateways send too much. A frame of five to nine packets then seldom arrives whole,
where the library's, of one packet, does. Audio goes on. An edge can't make a frame smaller, since it has no key.
Where the link hardly holds its audio, such frames also expire at the gateway. We tried letting them wait until their deadline, and then also giving each a whole turn.
Of 125 congested worlds, those with a gap in video fell from 73 to 59 and 53. But calls whose audio stopped or was a trickle rose from 159 to over 200, so neither was kept.
Such frames now [wait just below audio](../../decisions/one-hop/what-a-full-link-sends.md), with both changes. That keeps audio whole, and leaves the gaps in video.

**Test.** The policer's own test; `a_key_frame_that_the_shaper_passes_at_the_minimum_rate_arrives_whole`, `the_shaper_leaves_no_gap_in_video_on_a_long_path` and
`known_issue_whole_frames_cross_a_link_with_a_policer` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
