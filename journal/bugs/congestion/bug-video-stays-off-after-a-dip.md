# Video stops for good after a short dip of a last mile, if there is little audio

Status: mended

**Found by** a tester.

**How it showed.** A last mile carried 60 kbit/s for 3 s. The rate event said 0, and none followed in 90 s. With audio of 100 bytes the dip is over 6 s later.

**Cause.** `handle_feedback` (`trunk/src/scheduler/last_mile.rs`) postpones probing while under `LEAST_USE` of the estimate is used, and only the app's traffic probes. At a limit of 0 the library drops all video, so nothing can raise the estimate.

**Fix.** A rate also counts as used if 55% of the video limit is. A limit of 0 is so always used, and the estimate rises until video is tried again. It is the same code for an edge's downlink.

**Tests.** `video_comes_back_after_a_dip_of_the_uplink_although_its_sender_is_muted` (caller), and `media/video_stays_off.py muted` and `quiet`.
