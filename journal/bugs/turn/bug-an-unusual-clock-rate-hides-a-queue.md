# An unusual RTP clock rate hides a TURN client's uplink queue

Status: partly mended

**Found by** a tester, on real processes.

**How it showed.** A client's only stream kept exact time for 12 s. Its uplink then had a queue of 1 s, for 7 s. Of about 380 packets in that queue, so many were delivered, each 1.01 s old:

| clock | as a browser | as pion | without ICE |
|---|---|---|---|
| 1 kHz | 13 | 35 to 47 | 380 |
| 192 kHz | 0 | 17 to 66 | 370 |
| 48 kHz | 0 | 0 | 0 |

It showed at 96 kHz too, without ICE. None was late at 8, 16, 22.05, 32, 44.1, 48 or 90 kHz. 0.2.0 has it too.

**Cause,** by reading. Relays never see the SDP, so `rtp/src/age/clock_rate.rs` measures the rate, and confirms only those of usual codecs, from 8 to 90 kHz. For a faster clock its guess is too low, which hides a wait. At 1 kHz the steps are too short to be taken for media, so the stream is not timed.

**Fix** (`rtp/src/age/stream.rs`), for slow clocks of clients of ICE. Such a client's stream is timed once it has kept any rate. That is taken for 48 kHz or more, so it always seems to wait, and echoes date it.

**Cost.** That client is asked 12 times a second. With an RTT of 130 ms, a story of pion lost one packet in 750. [At 300 ms a real one loses up to 61%](../packet-age/bug-a-slow-clock-loses-timely-packets.md).

**What is left.** Fast clocks, and any unusual one without ICE.

| attempt | why not |
|---|---|
| Count 1 kHz as a usual rate | No packet came late in the stories. But a slide show, or muted Opus, whose timestamps stand still has that pace too, and real-time text would count as audio and date the video beside it. A client without ICE that only counts its packets would be silenced |
| Let the highest possible rate be no lower than the measured one | Of 192 kHz in a queue, up to 325 packets still came late. Tried together with the first, it broke `a_fast_clock_hides_no_queue_that_grows_as_fast_and_costs_the_downlink_nothing` |
| Count 96 and 192 kHz as usual (not tried) | A backlog that drains looks like a faster clock, and is told from one by being faster than 90 kHz. This would put ordinary Opus at risk |

**Tests.** `a_clock_of_1_khz_hides_no_queue_of_a_client_of_ice` (TURN stories). Expected to fail: `known_issue_an_unusual_clock_rate_hides_a_queue`, and the cases `ages/odd_clocks.py 1000` and `ages/odd_clocks.py 192000`.
