# The herd at full size

## The question for more machines

**When a link under 40,000 real calls is halved, do 98% stay usable, and do under 1% move twice?**
[One machine of 32 cores could not tell](a-herd-on-real-processes.md): its rig fell behind at 20,000 calls, and its edges were not real relays. Real edges have been tried only with one lane at each end.
Here each end has eleven or more relays of three lanes, which must agree on one estimate and one threshold while the reroute loads them.

The callers and their edges need about 130 cores, so this takes about 29 machines of eight. Nine come first, to find what one machine can carry.

**The answer is no.** In three runs 63, 0.3 and 0% stayed usable, and 65 to 94% moved twice. None of them was valid, and nor were 0.3.0's, which were worse in loss and in calls admitted.
A valid run of 10,000 calls kept 96%, and moved none twice. The runs found [a bug that needs many gateways](../bugs/congestion/bug-one-slow-host-limited-a-whole-link.md), and took 270 core-hours.

## Method

`scenarios/herd-full.toml`, by [`meshline lab host`](../decisions/testing/a-herd-on-separate-hosts.md). The library's audio calls join over 26 s, the link of 70 ms is halved at 30 s, and the run ends at 45. Its queue is 100 ms. Each way round is 10 ms longer, and can take nine tenths of the load.
Every packet was checked. A refused call was not tried again.

The hosts were virtual, on AMD EPYC: 26 of eight cores for the edges and their callers, 12 of four for the ways round, and one for the mailbox. Their traffic crossed tunnels on their own cores, with an MTU of 60,000. The runs were made as kind as we could:

- Callers shared addresses, which makes an edge's last miles cheaper. Lanes and generators had cores of their own, and two cores were left to the tunnel, whose device queue was raised to 10,000.
- We started a third to two thirds more hosts than we needed, and chose the quietest by a short trial. That helped little. **Within a minute hypervisors were taking 22 to 54% of the time of two to five of them,** and stopping their cores for up to 340 ms.

## The final runs

The relays were `9a50552f` and 0.3.0, in turn, and each pair had the same hosts. Later commits changed how TURN's clients are shed, and how a path's length is judged.

| calls offered | relays | valid | admitted | usable, of those hit | moved twice | lost | median and longest gap | worst host's stolen time |
|---|---|---|---|---|---|---|---|---|
| 40,000 | new | no | 20,951 | 62.7% | 94% | 1.1% | 0.12, 1.9 s | 47% |
| | 0.3.0 | no | 20,850 | 0.4% | 100% | 7.1% | 0.53, 2.3 s | 54% |
| | new | no | 31,764 | 0.3% | 65% | 6.4% | 0.50, 3.5 s | 38% |
| | 0.3.0 | no | 21,538 | 1.9% | 71% | 8.3% | 0.92, 2.3 s | 54% |
| | new | no | 39,899 | 0% | 69% | 7.4% | 1.4, 5.1 s | 27% |
| | 0.3.0 | no | 31,513 | 0.1% | 94% | 21% | 1.2, 2.8 s | 28% |
| 20,000, on 7 + 7 relays and 4 + 4 | new | yes | 19,672 | 78.4% | 26% | 0.35% | 0.14, 0.63 s | 30% |
| | 0.3.0 | no | 16,811 | 71.2% | 80% | 0.73% | 0.14, 1.4 s | 32% |
| 10,000, on 4 + 4 and 2 + 2 | new | yes | 10,000 | 96.2% | 0% | 0.15% | 0.07, 0.24 s | 8% |
| | 0.3.0 | no | 10,000 | 83.8% | 6% | 0.29% | 0.09, 0.39 s | 12% |

Each invalid run had one to four generators that were late, by up to 0.5 s. No packet was repeated, foreign, corrupt or delivered late, and no call was dropped.
Recovery was broken in all but the two valid runs and 0.3.0's smallest, and admission in 0.3.0's third.
**Control was broken in the second new run:** 216 of 58,788 acknowledged messages had not arrived 10 s after the end. The mailbox's host had lost a third of its time, and acknowledgements took up to 28 s, so they were probably still waiting. The cell was not read to make sure.

## The runs before

In rows 2 to 4 the relays misread "calm" as "overloaded" in each other's reports, by our mistake. From row 4 on they were development builds, and only the last was halved exactly.

| what was new | valid | admitted | usable | lost | what it showed |
|---|---|---|---|---|---|
| nine hosts, with a socket for each caller | yes | 5,789 of 10,900 | 0% | 61% | callers that fled filled the tunnels. Control was broken too |
| 11 + 11, with shared addresses | yes | 33,332 | 0% | 26% | single hosts cut the ways round |
| 12 + 12, with two lanes | yes | 19,091 | 21% | 9.6% | one host cut the link, with no fault |
| witnesses, by load | yes | 29,435 | 5% | 14% | a slow host hears too few siblings. The other direction was cut once, and rightly |
| the reports mended | no | 24,262 | 0% | 6.4% | the worst host measures for all |
| the same | no | 28,002 | 0% | 9.2% | idle ways round are cut by their only sender |
| witnesses by count; 13 + 13 on quiet hosts | no | 39,105 | 26% | 1.2% | both cuts were right. One lane's brake then shed all calls |

## Where the time goes

This is the last new run, of 39,899 calls, by `scripts/fleet_phases.py`. The shares are of all 264 cores, until 90% had finished. *Computing* is user time, and *sending* is the kernel's. Disks took under 0.5%.

| phase | counted | limit | half | 90% | 99% | last | computing | sending | idle | stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| start | 39 relays | 0.1 s | 6.7 s | 6.7 s | 6.9 s | 6.9 s | 1% | 1% | 97% | 1% |
| a call's set-up | 39,899 | 70 ms | 177 ms | 200 ms | 233 ms | 368 ms | 17% | 25% | 51% | 7% |
| the longest gap after the fault | 39,896 | 40 ms | 1.4 s | 2.5 s | 3.8 s | 5.1 s | 25% | 28% | 41% | 6% |
| a call has its new path | 36,415 | 0.11 s | 0.77 s | 6.6 s | 7.3 s | 14.9 s | 25% | 29% | 39% | 7% |
| *the gap, with 10,000 calls* | 10,000 | 40 ms | 70 ms | 102 ms | 165 ms | 239 ms | 12% | 15% | 72% | 1% |

The limits: a start is a handshake and one way for link state, though a site that has just started also waits 4.5 s by rule. A set-up is one round trip. The gap is two intervals of audio, since a queue that grows as fast as time passes doubles the spacing.
A move is a round trip, and 40 ms for the queue to show. Only half of the calls need to move at all.

| cores of a mean edge host, of 8 | relay | callers | tunnel and the rest | stolen | idle |
|---|---|---|---|---|---|
| before | 0.89 | 1.11 | 1.26 | 0.57 | 4.17 |
| the fault's first second | 1.92 | 1.90 | 1.35 | 0.48 | 2.35 |
| from its fifth second | 1.53 | 1.52 | 1.36 | 0.50 | 3.09 |

**So the burst still needs twice an edge's time at full size.** With 10,000 calls it needed 1.4 times, where 0.3.0 needed 2.0.

**Why the last were last: the relays' own limits, and not a lack of cores.** The tunnel is one thread, which was three quarters busy in an earlier run's burst. An edge's datagrams go from 30,000 a second to 60,000, and slow hosts can't send that.
In the traced runs delay then rose at many gateways at once, so the cut of each way round had its witnesses. Here they advertised that 30 to 80% of their calls must leave, and those had nowhere to go. A third of all packets was lost for five seconds, until probing lifted the limits.
The calls that moved last went when that happened. Callers also changed edge 66,000 times for no failure.

## What stands in the way

1. **A way round is cut far too deep for a brief queue.** The estimate rests on loads that are averaged over 200 ms, while the load has only just arrived. And a limit drops audio that has no other path, though the link would carry it. This is the first thing to mend.
2. **A second cut follows the first,** and the threshold goes to 80 or 95% where 60 would do. Signs of the first queue probably still count as witnesses, for up to 300 ms. They should be void once the estimate changes. The final runs had no trace, so this is a guess.
3. **Calls move again seconds later,** on the larger fleets. That was not traced.
4. **The rig has a queue for each host, and not one.** While the relays probe, one can overflow and the others hide it. Some of the later loss with 10,000 calls may be that.
5. **A valid run needs hosts with cores of their own,** and a network that passes 100,000 datagrams a second for each.

Not run: more calls, ways round that are nearly full, video, WebRTC, and a fleet of mixed versions.
