# Video was taken for Opus for good, and delivered late

Status: mended

**Found by** a tester.

**How it showed.** A stream's first two frames were small and 32 ms apart. After a cut, its packets came up to 1.7 s old, by ICE and by TURN.

**Cause.** One step of a multiple of 960 ticks set the rate to 48 kHz, and nothing revised it. Waits then drained 1.9 times too fast.

**Fix.** `ClockRate` (`rtp/src/age/clock_rate.rs`) goes on measuring. Until an echo confirms a rate, a wait is counted at the highest that the stream may have.

**Tests.** `nor_is_video_whose_steps_are_like_those_of_opus` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/clock_rates.py thin-video`.
