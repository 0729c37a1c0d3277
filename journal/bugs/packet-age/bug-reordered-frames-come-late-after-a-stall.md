# Video frames that are sent out of order can come late after a stall

Status: open

**Found by** a tester.

**How it showed.** A stock client sent video with B-frames and no audio, and its uplink stalled for 1.5 s. Two to four packets were then delivered that late, through WebRTC and TURN with ICE. So was video whose timestamps had just stepped back by 5 s.

**Cause.** `Stream::step` passes over a packet with a new number and an older timestamp, so it is given the wait from before the stall.

**Fix.** Beginning the stream anew at such a packet ended this, but [dropped a third of slow video](bug-a-stream-that-seemed-to-go-back-was-no-longer-timed.md) with no fault. That was taken back.

**Tests.** Expected to fail: `stock/mixed_counts.py stall` and `stock/video_step.py stall`.
