# A clock rate that was judged too high let packets come late or twice

Status: mended

**Found by** a tester.

**How it showed.** With audio of 24 or 44.1 kHz, or 16 kHz in packets of 60 ms, a queue of 0.8 s on the downlink was never counted. Overtaken packets came up to 1 s old, and copies passed. So they did with ten streams of Opus.

**Cause.** Rates were rounded up. That is safe for a wait, but it understates how far one packet is behind another, and makes up a queue on the uplink. Only eight streams were followed.

**Fix.** `ClockRate` gives the highest rate for waits, and the measured one for the rest, also in `Overtaking`. What a slow clock loses between two prompt echoes no longer shows a queue on the uplink. 64 streams are followed.

**What it cost.** More memory for each stream. In its first 0.3 s, a stream's rate is still a guess.

**Tests.** `a_queue_on_the_downlink_is_not_taken_for_the_uplinks_at_any_rate` and `a_straggler_or_a_copy_is_dated_whatever_its_rate_and_however_many_streams_there_are` (TURN stories); `a_slow_clock_shows_no_wait_on_the_uplink` (rtp). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/clock_rates.py downlink`, `overtaken` and `twice`.
