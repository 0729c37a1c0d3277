# The last frame of a stream can straggle past its audio, and come late

Status: no fix is possible that keeps calls with no fault whole

**Found by** the random stories of a last mile.

**How it showed.** An uplink held the last packet of video before a mute for a second, while audio passed it. It was delivered.

**Cause.** Video waits for its encoder and its pacer, so it counts as no older than the audio beside it. Only a later packet of its own stream shows that it was overtaken.

**Fix.** None was made. A sender whose encoder held that frame sends the same packets at the same times. To drop both would also drop retransmissions and probes, which have old timestamps, in calls with no fault.
The first frame after a camera's pause looks the same if its timestamps stood still, and so does every frame of a screen that is stamped 40 ms apart and sent once a second. An echo can't tell them apart either, since it passes the straggler as audio does.
To wait for the stream's next packet would make each such frame late. It takes a network that holds one packet for 400 ms while later ones from the same socket pass.

**Tests.** `of_the_frames_that_straggle_beside_audio_only_the_last_of_a_stream_can_come_late` bounds it (TURN stories).

Expected to fail, for what is left: `known_issue_the_last_frame_of_a_stream_straggles_beside_audio`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
