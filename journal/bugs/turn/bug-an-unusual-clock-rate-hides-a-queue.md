# An unusual RTP clock rate hides a TURN client's uplink queue

Status: mended

**Found by** a tester, on real processes.

**How it showed.** A client's only stream kept exact time for 12 s. Its uplink then had a queue of 1 s, for 7 s. Of about 380 packets in that queue, so many were delivered, each 1.01 s old:

| clock | as a browser | as pion | without ICE |
|---|---|---|---|
| 1 kHz | 13 | 35 to 47 | 380 |
| 192 kHz | 0 | 17 to 66 | 370 |
| 48 kHz | 0 | 0 | 0 |

It showed at 96 kHz too, without ICE. None was late at 8, 16, 22.05, 32, 44.1, 48 or 90 kHz. 0.2.0 has it too.

**Cause,** by reading. Relays never see the SDP, so `rtp/src/age/clock_rate.rs` measures the rate, and confirms only those of usual codecs, from 8 to 90 kHz. For a faster clock its guess is too low, which hides a wait. At 1 kHz the steps are too short to be taken for media, so the stream is not timed.

**First fix** (`rtp/src/age/stream.rs`), for slow clocks of clients of ICE. Such a client's stream is timed once it has kept any rate. That is taken for 48 kHz or more, so it always seems to wait, and echoes date it.

**Cost.** That client is asked 12 times a second. With an RTT of 130 ms, a story of pion lost one packet in 750. [At 300 ms a real one loses up to 61%](../packet-age/bug-a-slow-clock-loses-timely-packets.md).

That left fast clocks, and any unusual one without ICE. These attempts at them failed:

| attempt | why not |
|---|---|
| Count 1 kHz as a usual rate | No packet came late in the stories. But a slide show, or muted Opus, whose timestamps stand still has that pace too, and real-time text would count as audio and date the video beside it. A client without ICE that only counts its packets would be silenced |
| Let the highest possible rate be no lower than the measured one | Of 192 kHz in a queue, up to 325 packets still came late. Tried together with the first, it broke `a_fast_clock_hides_no_queue_that_grows_as_fast_and_costs_the_downlink_nothing` |
| Count 96 and 192 kHz as usual (not tried) | A backlog that drains looks like a faster clock, and is told from one by being faster than 90 kHz. This would put ordinary Opus at risk |

**Fix** (`rtp/src/age/clock_rate.rs`). Both the late packets and the lost ones came from never believing such a rate. A rate of 1, 96 or 192 kHz is now believed once it has been kept within 4% for several periods of 300 ms in a row.

| rate | periods | what else has that pace | what tells them apart |
|---|---|---|---|
| 1 kHz | 3 | timestamps that stand still between packets | a stream that has settled on a usual rate is never taken for it. It never counts as audio, so it dates no other stream |
| 192 kHz | 10 | a backlog that drains | no wait may have come before it |
| 96 kHz | 10 | the same, and video whose unseen queue drains by 2 to 10% | also, its steps must be multiples of 32 ticks |

A tester's trial had no rule for the steps. By reading, video that began behind a queue could then be taken for 96 kHz, and would seem to wait ever longer. An earlier trial waited for an echo to confirm 1 kHz, and still lost all text.

That trial's figures, from single runs on real processes:

| | before | after |
|---|---|---|
| late packets at 1 kHz, without ICE | 380 | 0 |
| at 192 kHz, as pion; without ICE | 17; 370 | 0; 0 |
| steady 1 kHz lost at an RTT of 250 ms, by ICE; as pion | 2%; 8 to 15% | 0; 0 |
| real-time text lost at 120 ms | 100% | 0 |

**What stays a limit.** Any other rate, and a queue that begins before a rare rate is believed, in a stream's first 3 s.

**Tests.** `a_clock_of_1_khz_hides_no_queue_of_a_client_of_ice` and `a_rare_clock_rate_hides_no_queue` (TURN stories), `video_whose_queue_drains_slowly_is_not_taken_for_96_khz`, and the cases of `ages/odd_clocks.py`.
