# Looking ahead for a dead neighbour

**The problem.** An edge has 1.3 times its work for 1.2 s, and a gateway crashes meanwhile. [Only 16 to 20%](../../bugs/admission/bug-a-slow-core-spoils-most-calls.md) of the calls hit stayed usable, though only a quarter have video.

The edge's counters, logged every 40 ms, showed where one run lost its packets:

| ms after the crash | the edge |
|---|---|
| 0 | is 100 ms behind, and begins to shed video |
| 100 to 300 | drops all video, only after TURN has read it. It stays 135 ms behind, and goes on sending to the dead gateway |
| 300 to 400 | finds that silent, and replays 3,300 packets. Half are too late |
| 400 to 850 | has suspended 24% of its calls, for the backlog of those replays |

The median gap in audio was 292 ms. An edge that [counts its own wait only once](../../bugs/failover/bug-an-overloaded-relay-found-a-dead-neighbour-late.md) still counts it, and its turns were 40 to 80 ms long.

| option | |
|---|---|
| read the trunks before the clients | the clients' input then has the whole backlog, and is late. Not built |
| decrypt trunks at once, and queue their payloads | the best, but it needs a second queue in the packet path. Not built |
| shed video from 40 ms | it would cost video at every hiccup. Not built |
| **see in the queue that nothing more has come** | a lane that is behind has moved its input there already. It needs only each datagram's session and time of arrival |

A relay is silent if nothing has arrived from it for a round trip and the usual margin, counted from when enough datagrams had really left. Its older acknowledgements are read afterwards, and do not end the silence.
A forged datagram can only leave the verdict to the usual detector. A lane that has overflowed, or is 200 ms behind, draws no such conclusion.

`tests/outside/findings/peak/at_peak.py slow_core`, one run each. All but the first are development builds, in which TURN also drops video unread.

| | usable of those hit, % | audio usable, % of all | median gap in audio, ms |
|---|---|---|---|
| before | 20 | 37 | 292 |
| with the trunk's whole margin | 78; **31** | 99.5; 53 | 180; 200 |
| without the scatter | 75; 74; **44** | 99; 100; 59 | 120; 156; 181 |

The whole margin was too near the judge's 200 ms. It follows the round trip's scatter, which holds the lane's own wait until that says that it is overloaded. So the scatter is now left out.
In the last run 135 calls lost 300 ms of audio from 0.34 s after the crash. They were probably suspended for the replays' backlog, but that run had no counters.
With no slow core the case keeps 100%, and five stalls of 110 ms leave 100% of 1,037 calls.

**What it costs.** A lookup for each datagram that joins the queue. The replays cover all that was not yet acknowledged, of which most had arrived. The simulator does not look ahead, so the sweeps say nothing of its false alarms.

**What stands in the way of 95%.** The edge lacks 23 to 29% of its time, which over 1.2 s is more than a queue can hold. So video must give way, and a quarter of the calls have it.
Half of the video would be enough, for about 87%. But the controller needs to drop it all for a moment, and 200 ms spoil a call.
