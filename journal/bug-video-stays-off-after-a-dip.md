# Video stops for good after a short dip of a last mile, if there is little audio

Status: open

**Found by** a tester.

**How it showed.** A last mile carried 60 kbit/s for 3 s. The rate event said 0, and none followed in 90 s. With audio of 100 bytes the dip is over 6 s later.

**Cause.** `handle_feedback` (`trunk/src/scheduler/last_mile.rs`) postpones probing while under `LEAST_USE` of the estimate is used, and only the app's traffic probes. At a limit of 0 the library drops all video, so nothing can raise the estimate.

**Still to try.** This is untried. Let a limit of 0 lapse to the least rate after a few seconds, or pad while it is 0. The edge's downlink has the same code.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `media/video_stays_off.py muted` and `media/video_stays_off.py quiet`.
