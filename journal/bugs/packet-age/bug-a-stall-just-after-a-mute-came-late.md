# Video that stalled just after a mute came late, by TURN without ICE

Status: mended

**Found by** a tester, who attacked [the fix for long runs of B-frames](bug-slow-video-with-long-groups-is-dropped.md). It came with that fix, and 0.2.0 does not have it.

**How it showed.** A TURN client without ICE sent only video, at 10 to 30 frames a second in groups of four. That was off for 1 or 3 s. Within the first group after it came back, the uplink stalled for 1.5 s.
The whole backlog was delivered, up to 1.46 s late, which breaks P3.

**Cause.** The first frame after the mute was seconds ahead of the one before it, and the stall made its B-frames seem slow. The next frame was only a group ahead, so the first passed for one with a stray timestamp.
The stream was then timed anew, as if those B-frames had filled the whole mute, which took the stall off its wait. A step ahead of the timestamps left the same room as a mute.

**Fix** (`rtp/src/age/b_frames.rs`). A frame is taken for a stray one only if another has been at least 500 ms behind it. That guess also needs the next step to be under 500 ms, so no regular group meets both conditions.
The guess is only made less often, and without it the stream is dated by the frame ahead, as in any short group.
A run of 500 ms or more that is followed by a shorter group can still meet both. That is part of [what is left where groups vary](bug-slow-video-with-long-groups-is-dropped.md).

**Cost.** By reading, at about 3 frames a second a stray timestamp must now lead by some 830 ms to be forgotten, where 670 ms did. A smaller lead counts as a wait until the client's next request, as before.

**Tests.** `ordinary_video_does_not_come_late_from_a_stall_just_after_a_mute_or_a_step` (TURN stories), and the case `stock/stall_after_a_mute.py`.
