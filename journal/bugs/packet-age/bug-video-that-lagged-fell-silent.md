# Video whose timestamps lagged was dropped for good

Status: partly mended. The fix below let packets through late, and [was deleted](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md). A client of ICE is now asked before each frame. One without ICE whose video comes to lag is not heard, and on TCP has its allocation ended. It came with [counting a stop of the uplink in video](bug-late-from-a-queued-uplink.md).

**How it showed.** In a story, a TURN client without ICE shared its screen. It sent a frame each second, and added 40 ms to its timestamps for each. None arrived.

**Cause.** Each pause was longer than the timestamps explained, so each frame seemed to have been held up.

**Fix** (`turn/src/overlay/uplink.rs`). A pause does not count while the timestamps are already 5 s behind three quarters of their pace. It counts again after 3 s at their full pace, at most.
At first one long pause was enough for that, so a stop just after a sender had been muted was delivered late. Now one pause counts for 3 s at most.

**What it cost.** Such a client still loses its frames until they are that far behind, and at least two. An uplink that really is so far behind, and stops again, delivers late packets. The two send the same packets at the same times, as in the case of an uplink that stays behind after a stop.
Such packets were late at `8b2e0c2` too. Where they come in a rush they could be dropped, but a sender whose timestamps lag and whose frames come in bursts would then lose most of them for good. That was not built.

**Tests** (TURN stories). `video_whose_timestamps_always_lag_is_not_dropped_for_good`, `a_stop_still_counts_in_video_that_has_lagged` and `one_long_pause_does_not_hide_the_next_stop_of_an_uplink`.
Since then: `an_uplink_that_is_over_five_seconds_behind_is_not_heard` and `so_is_one_whose_video_comes_to_lag_for_good`.
