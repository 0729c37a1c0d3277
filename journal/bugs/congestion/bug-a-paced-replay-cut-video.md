# A paced replay cut video for a second

Status: mended.

**Found by** a developer, with `meshline bench big transit`.

**How it showed.** In most runs a few of the library's 40 video calls had a gap of 0.5 to 0.6 s, which ended 1.5 s after the kill. Their audio had long been back.
The callers' events showed `Rate` at the minimum from about 0.4 s on, for one second, in pairs 100 ms apart. The rig's callers don't lower their rate, so their frames were dropped. An app's would have had the minimum.

**Cause.** The receiver's circuit breaker cuts video both ways if audio stays over 375 ms old for 15 ms. It assumed that a replay arrives all at once.
A large one is paced, and an edge that is behind bundles its fresh audio. So two old packets could come with no fresh one between.
That was inferred from the events' times: no other rule cuts both ways for just a second.

**Fix.** Audio that a later packet has overtaken says nothing of the path, and is left out. A path that grows longer keeps its order, and is found as before. It costs each caller eight bytes.

**Test.** `a_paced_replay_between_two_bundles_of_fresh_audio_cuts_no_video_and_a_longer_path_does`, in `caller/src/circuit_breaker.rs`.
The run of 40,000 calls that showed it was not repeated with the fix.
