# A frame that a reordered backlog puts behind its echoes comes late

Status: no fix is possible

**Found by** the random stories of a last mile by ICE, in one seed of 500 in which a burst is reordered. It has not been seen on real processes.

**How it shows.** A party's uplink stalled for 1.4 s, and it changed its edge. The backlog came in bursts, each in any order. A frame of video was delivered 1,005 ms old.

**Cause.** In one burst, 21 echoes came ahead of that frame, though they were sent after it. Each was 40 ms quicker than the last, and none was missing. That is just how a queue drains in order, so they limited the frame's wait.
No later frame had come to that relay, so nothing showed that this one had been overtaken.

**Fix.** None was tried. By what that relay sees, the frame might as well have waited for its encoder, as with [a last frame that straggles](bug-a-last-frame-straggles-beside-audio.md).

**Tests.** `a_burst_that_puts_frames_behind_their_echoes_makes_only_video_late` (relay stories).

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
