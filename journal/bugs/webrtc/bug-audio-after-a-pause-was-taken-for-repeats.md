# After a pause, a party's next edge took its audio for repeats

Status: mended

**Found by** a tester, on real processes. It came with [the audio's clock](bug-an-uplinks-copies-pass-a-change-of-edge.md).

**How it showed.** In a call within one site, with a deadline of 1,500 ms, a sender paused for 2 s and its timestamps stood still. Its edge was killed half a second after that. The gap was 1.6 s, where 0.2.0 has 0.06.

**Cause.** The standby was told the clock only every 8 s, and went by it for the whole of the call's deadline.

**Fix** (`ice/src/session/audio_clock.rs`). The edge tells it again once the clock is 40 ms behind. The next edge goes by it only for the stream's first 400 ms there.

**Cost.** A message after each such pause. If the edge dies before it can send that, the gap is still 400 ms longer. With a longer deadline, a sender's first repeats pass if they go on for over 400 ms with no newer packet.

**Tests** (relay stories). `audio_whose_timestamps_stood_still_is_not_taken_for_repeats_at_the_next_edge` and the one after it.
