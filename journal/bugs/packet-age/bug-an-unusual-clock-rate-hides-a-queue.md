# An unusual clock rate hides an uplink's queue

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too, and worse.

**How it shows.** Through TURN, a stream whose RTP clock runs at 1 or 192 kHz is delivered 1 s old from a queue. Of 380 packets, up to 66 were late for a client of ICE, and nearly all for one without.

**Cause,** by reading. `rtp/src/age/clock_rate.rs` confirms only the usual rates from 8 to 90 kHz. At 1 kHz the steps are too short to count as a clock.

**Fix.** Those rates, and 96 kHz, are believed once they have been kept closely. [The entry for TURN](../turn/bug-an-unusual-clock-rate-hides-a-queue.md) has the rule, and the attempts before it.

**Tests.** `a_rare_clock_rate_hides_no_queue` (TURN stories).
