# Video at 1 or 2 frames a second loses its B-frames, by TURN without ICE

Status: open

**Found by** a tester, who attacked [the fix for long runs of B-frames](bug-slow-video-with-long-groups-is-dropped.md). It is older than that fix.

**How it showed.** A TURN client without ICE sent only video, at 1 or 2 frames a second, in regular groups of three or four. With no fault it lost every B-frame, which is 62 to 75% of its packets. 0.2.0 loses 44 to 56%.
With up to 60 ms of jitter, 3 frames a second lost 17 to 54%, and 4 up to 9%. Clients that use ICE lose none, nor does video without B-frames. It breaks P103.

**Cause** (`undated` in `rtp/src/age/stream.rs`). A B-frame's timestamp does not say when it was sent, so the whole silence before it counts as a wait. At 2 frames a second that is 500 ms, which is beyond the deadline.

**Fix.** None has been tried. To take the usual time between two frames off that silence would let a stall of that length pass, unless the time is known for sure.

**Tests.** Expected to fail: `known_issue_b_frames_are_lost_at_two_frames_a_second` (TURN stories), and the case `stock/mixed_counts.py slow FPS=2 GROUP=3`.
