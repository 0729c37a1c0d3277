# Calls that join with their cameras off overfill a lane

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** 130 video calls were admitted where 88 fit, and the lane was overloaded once they sent.

**Cause.** A reading of the processor is taken for the cost of all that is reserved, however little of it is sent.

**Fix.** For new calls, each reading is scaled up as if callers sent 85% of the packets that they have reserved (`Reading::at_full_rates`). Callers that fail over may still use that time. The case now admits 60 and 67 calls, against 61 and 68 with cameras on from the start.
Those runs were on a crowded machine, where the lane was overloaded either way.

**Cost.** A lane whose callers are mostly muted, or send far less than they reserve, admits fewer. Three rows of the simulator's `bench peak` admit just as many as before.

**Tests.** `time_is_kept_for_cameras_that_are_off_but_a_caller_in_flight_may_have_it`, and the case `load/quiet_calls.py video`, on six cores.
