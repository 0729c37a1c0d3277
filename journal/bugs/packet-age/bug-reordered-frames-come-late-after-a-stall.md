# Video frames that are sent out of order can come late after a stall

Status: mended

**Found by** a tester.

**How it showed.** A stock client sent video with B-frames and no audio, and its uplink stalled for 1.5 s. Two to four packets were then delivered that late, through WebRTC and TURN with ICE. So was video whose timestamps had just stepped back by 5 s.

**Cause.** `Stream::step` passes over a packet with a new number and an older timestamp, so it is given the wait from before the stall.

**Fix.** Beginning the stream anew at such a packet ended this, but [dropped a third of slow video](bug-a-stream-that-seemed-to-go-back-was-no-longer-timed.md) with no fault. That was taken back.

Now [an unknown age counts as old](../../decisions/clients/an-unknown-age-counts-as-old.md): such a packet has waited since the last echo, or since the last packet that was dated, whichever is less. The stream is not begun anew.

**Tests.** `a_b_frame_has_waited_since_the_last_echo_or_the_last_frame_that_was_dated` (`wire/src/uplink.rs`), `stock/mixed_counts.py stall` and `stock/video_step.py stall`.
