# An unusual RTP clock rate hides a TURN client's uplink queue

Status: open

**Found by** a tester, on real processes.

**How it showed.** A client's only stream kept exact time for 12 s. Its uplink then had a queue of 1 s, for 7 s. Of about 380 packets in that queue, so many were delivered, each 1.01 s old:

| clock | as a browser | as pion | without ICE |
|---|---|---|---|
| 1 kHz | 13 | 35 to 47 | 380 |
| 192 kHz | 0 | 17 to 66 | 370 |
| 48 kHz | 0 | 0 | 0 |

It showed at 96 kHz too, without ICE. None was late at 8, 16, 22.05, 32, 44.1, 48 or 90 kHz. 0.2.0 has it too.

**Cause,** by reading. Relays never see the SDP, so `rtp/src/age/clock_rate.rs` measures the rate, and confirms only those of usual codecs, from 8 to 90 kHz. For a faster clock its guess is too low, which hides a wait. At 1 kHz the steps are too short to be taken for media, so the stream is not timed.

**No fix was tried.** A backlog that drains looks like a faster clock, and is told from one by being faster than 90 kHz. To believe 96 or 192 kHz would put ordinary Opus at risk.

**Tests.** The cases `ages/odd_clocks.py 1000` and `ages/odd_clocks.py 192000`.
