# A lone stream with a clock of 1 kHz loses timely packets

Status: mended

**Found by** a tester, on real processes, who attacked [the dating of such streams](../turn/bug-an-unusual-clock-rate-hides-a-queue.md).

**How it shows.** With no fault, a client of ICE sends only one stream, whose RTP clock runs at 1 kHz.

| stream | last mile's RTT | lost | before that fix |
|---|---|---|---|
| a packet every 20 ms | 150 ms | none | none |
| | 250 ms | up to 21% | none |
| | 300 ms | 12 to 61% | none |
| real-time text, a packet every 300 ms | 120 ms | all | all. 0.2.0 carried only pion's |

With audio beside the text, or with a clock of 48 kHz, nothing is lost.

**Cause,** by reading. Such a stream always seems to wait, so each packet counts as old as the last echo and the time since.

**Fix.** A clock of 1 kHz is believed after three periods of 300 ms, and then dates its packets as any other does. [The entry for TURN](../turn/bug-an-unusual-clock-rate-hides-a-queue.md) has the rule and its figures. Until then, for about a second, the stream is dated as before.

**Tests.** `a_clock_of_1_khz_loses_nothing_on_a_long_last_mile` (TURN stories), and the cases of `ages/slow_clock_is_dropped.py`.
