# The last frame of a stream can straggle past its audio, and come late

Status: open

**Found by** the random stories of a last mile.

**How it showed.** An uplink held the last packet of video before a mute for a second, while audio passed it. It was delivered.

**Cause.** Video waits for its encoder and its pacer, so it counts as no older than the audio beside it. Only a later packet of its own stream shows that it was overtaken.

**Fix.** None was made. A sender whose encoder held that frame sends the same packets at the same times. To drop both would also drop retransmissions and probes, which have old timestamps, in calls with no fault.

**Tests.** Expected to fail: `known_issue_the_last_frame_of_a_stream_straggles_beside_audio` (TURN stories).
