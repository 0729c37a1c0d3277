# Slow video with long runs of B-frames is dropped as late, by TURN without ICE

Status: partly mended

**Found by** [a whole run of the findings' cases](../../experiments/the-whole-suites-after-0-2-0.md).

**How it showed.** A TURN client without ICE sent only video, at 5 frames a second, with each eighth frame ahead of the seven before it. With no fault it lost 76%, and its server counted them in `turn_late_dropped_total`.
**0.2.0 loses none.** Nor do clients that use ICE, or groups of three frames.

**Cause.** It came with [forgiving a wait only on evidence](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md). The first B-frame was over a second behind the frame before it, which counted as a step back. So the stream was timed anew, as if it had waited for the 200 ms between those two.
The next frame that was sent ahead counted as a step ahead, which takes nothing off. So each group added 200 ms. Once that sum was large, one such frame took all of it off, and any real queue with it.

**Fix** (`rtp/src/age/b_frames.rs`). In slow video, a frame whose timestamp lies within the stream's last step is a B-frame, and no step back. Frames that are sent ahead are dated by each other, as in short groups.
A B-frame has waited as long as the frame ahead of it, plus the longest silence since, plus what its run has fallen behind its timestamps. One stray timestamp looks like such a group, until the stream goes straight on from it.

**Cost.** After a stall or a lost frame, the rest of that group is lost, and so is the rest of a stray timestamp's lead.
At 6 frames a second, groups that vary from 1 to 8 frames lose 11% with no fault, where they lost none. They had lost 60 to 67% at 4 or 5 a second, and now lose 20%.

**What is left,** without ICE and with no audio beside it. The lead of a frame that is sent ahead is not known until its B-frames have come.

- If groups vary, a short one seems to have waited for what it lacks of the longest, and is dropped. A long one after a short one can hide a queue.
- From 7 frames a second on, a run of over a second still counts as a step back. Nothing adds up, but a frame that is sent ahead can hide a stall or a queue. To treat those runs like slow ones would drop more where groups vary, and change how ordinary video is dated after a mute.
- A stream's first group is dated as before. If its 16 frames come as a pyramid, a few per cent are lost.

**Tests.** `slow_video_with_long_runs_of_b_frames_is_not_lost` and `nor_does_it_come_late_from_a_stall_or_a_queue` (TURN stories), and the case `stock/mixed_counts.py slow GROUP=8`.
Expected to fail: `known_issue_a_short_run_of_b_frames_is_lost_after_a_long_one` and `known_issue_long_runs_of_b_frames_hide_a_queue_in_faster_video`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
