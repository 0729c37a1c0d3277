# Runs on separate machines

[The documents](../../docs/test/machines.md) say how such a run is made, and sum these up.

## Fifteen machines

[The documents](../history/separate-machines-until-61ee3f41.md#five-faults-on-fifteen-machines) have the scenario and the latest runs. These are the earlier ones: the shares of the calls hit that stayed usable, run by run.

| relays' cores | four | one, later | one | one, before the fix | four, old code | one, old code |
|---|---|---|---|---|---|---|
| commit | `9937519` | `9160971` | `817a960` and a draft of `de6200a` | `2c0278f` | `7a31842` | `7a31842` |
| a relay is killed | 100, 100, 100% | 98, **80**, **53**% | **61**, 99, 98% | 41, 50, 61% | 100% | 100% |
| paused | 100, 100, 100% | **8**, **2**, **82**% | 95, 94, 100% | 0, 43, 23% | 100% | 86% |
| cut off | 100, 100, 100% | 94, **81**, 94% | 100, 100, 100% | 35, 50, 58% | 100% | 100% |
| the link is congested | 100, 100, 100% | 97, **62**, 99% | 99, 98, 99% | 29, 55, 45% | 100% | 100% |
| and then cut | 100, 100, 100% | 92, **74**, 96% | 98, 98, 99% | 6, 12, 15% | 100% | 100% |
| longest gap | 152 ms | 913 ms | 465 ms | 1,114 ms | 136 ms | 239 ms |
| promises | held | held | held | the first was broken in every run, the second in one | held | held |

- **On one core the aim was missed in four runs of six.** In the later three the busiest relay was 95% busy and was held up over 800 times, against 114 to 697 in the
  three before, so worse hosts can't be told from a regression. When its sibling paused, it took over 100 callers and fell 200 ms behind. A killed edge's median gap was 162 to 190 ms,
  against 125 with the old code. Probably that is the time for which a caller waits for an edge that has been late before.
- **Before the fix, false alarms fed on themselves.** Neighbours and callers took a late relay for a dead one, and the replays made it later still.
- **This congestion does not tell old from new**, since `7a31842` passes it too. An earlier run of that code on fifteen other machines kept 43%, but its rate and layout were not recorded.
- `7a31842` was judged by its own checker, which does not ask for complete video frames.
- The load generators always had four cores. With one they fell behind, and three such runs were invalid.
- The machines were virtual, and their traffic went through tunnels on their own cores, with an MTU of 60,000 bytes. Processors differed.

The one-core
runs of `2c0278f` and `7a31842` used the same ten machines, within ten minutes. These are the relays' counters, summed over the fleet, for about 3.2 million packets sent:

| | four cores, `9937519`, second run | one core, `2c0278f`, three runs | one core, `7a31842` |
|---|---|---|---|
| trunks found silent | 93 | 10,374; 11,142; 9,816 | 345 |
| packets replayed | 6,772 | 903,285; 972,704; 887,345 | 49,201 |
| packets sent on a detour | 8,538 | 870,888; 943,450; 720,541 | 30,895 |
| callers that resumed at another edge | 448 | 8,579; 8,340; 8,926 | 781 |
| packets forwarded, in millions | 5.3 | 8.3; 9.0; 8.4 | 5.5 |
| wire ratio | 1.58 | 2.40; 2.51; 2.27 | 1.67 |
| idle time of the busiest relay's machine | 71% | 3%; 5%; 7% | 10% |
| longest gap in audio | 135 ms | 593; 544; 558 ms | 239 ms |

- **False alarms are not cheap where processor time is what is short.** Replays travel in classes that yield bandwidth, but they cost as much work as any packet.
  The storm needs no fault: in the first run there had been 1,122 silences and 86,617 replays before the first one. `7a31842` widened its margin for a late peer, and had no storm.
- **The simulator shows the storm, but not its cost.** With each relay stalled for up to 50 ms eight times a second, the same scenario has 4,888 needless changes of edge
  and a wire ratio of 1.97, yet 99% of the calls hit stay usable. Work takes no time there.
- **Seven packets were delivered late** in the first one-core run, the oldest after 403 ms. That compares two machines' clocks, whose hard bound is 103 ms; but their
  estimates disagreed by only 0.7 ms, and followed the drift of the runs before. We take them to be real. One packet that seemed too young could misdate the rest of its call (mended in `2a67c11`); what made that packet is not known.
- **The mend** holds copies until a silence has outlasted that neighbour's false alarms (`817a960`), and has a caller wait for an edge that was late before (`de6200a`).
  On the same ten machines, three runs then had 8,196, 5,910 and 5,172 silences; 128,086, 92,801 and 82,054 replays; and 1,404, 1,227 and 1,135 callers that resumed. No packet was
  delivered late. Only the first of them had machines as late as before.
- Some faults hit few calls at `2c0278f`, because callers had already fled: the first run's pause hit one call, and two of the cuts hit 49 and 68 where 150 were expected.
- Three runs at `9937519` had one core for the load generators too. London's and New York's fell behind, so the runs are invalid. They kept 0 to 93% usable.

## Many machines

The machines were virtual, with a 1,500-byte MTU. Delay and loss were imposed by the network between them: eight zones,
16 to 330 ms apart, losing 0.2% each way, with several sites in six of them, and 20 ms added to what callers sent. Relays had
one core each, which they shared with the tunnels that carried their traffic, and processors differed. So the figures
for CPU and gaps are rough, and on the slow side.

```sh
scripts/zoned-scenario 45 world      # or 200; then the four steps of that page, with world/failures.toml --world world
```

The load is uneven: calls between cities by their weight, a crowd between London and New York, and a late surge of
video into a site that has no room for it. Every run that was made is on this page.

| | 45 machines | 200 machines |
|---|---|---|
| commit | `c6b3564`, before a rebase | `73db48a` |
| relays, sites, load generators, stores | 34, 14, 8, 3 | 181, 26, 16, 3 |
| **all four promises** | **held** | **held** |
| calls admitted, at once, refused, dropped | 708, 358, 26, 0 | 1,321, 708, 26, 0 |
| usable | 96.3% | 82.5% |
| longest gap | 274 ms | 406 ms |
| packets sent, lost | 3,025,356, 226 | 6,056,507, 3,709 |
| duplicate, foreign, corrupt or late | 0 | 0 |
| messages acknowledged, lost | 25,403, 0 | 51,294, 0 |
| cores for each relay: mean, busiest | 0.089, 0.117 | 0.066, 0.117 |
| trunks for each relay | 33 | 172 |
| probes a second for each relay: mean, most | 12, 27 | 23, 101 |
| probe kbit/s for each relay: mean, most | 6.6, 15 | 13, 55 |
| link state a second for each relay: mean, most | 19, 40 | 22, 93 |
| clocks: hard bound, disagreement | 194 ms, not yet measured | 195 ms, 3.8 ms |

Each fault, as calls hit, the share of them that stayed usable, and their median and longest gaps:

| | 45 machines | 200 machines |
|---|---|---|
| kill a relay | 41, 100%, 126 / 176 ms | 130, **44%**, 228 / 336 ms |
| pause a relay | 62, 95%, 135 / 214 ms | 147, **69%**, 165 / 266 ms |
| cut a relay off | 43, 88%, 170 / 228 ms | 22, 82%, 103 / 335 ms |
| cut London to New York | 111, 85%, 127 / 274 ms | 215, **14%**, 244 / 406 ms |
| congest it to 12 and 24 Mbit/s | 104, 100%, 73 / 123 ms | 210, 97%, 120 / 244 ms |

**The main number is much worse here than in the simulator**, which keeps 100% of the calls hit usable on these same
files. The likely cause is the machines. At 200, many of London's and New York's were at their limit of one core, nine tenths of
it outside Meshline, and their relays were woken over 8 ms late about eight times a second. A trunk widens its margin for a peer that is
often late, by up to 130 ms, and so notices a real failure that much later. The cuts also took seconds to reach every host.
This explanation has not been tested at that size. The [four roomy machines](#four-roomy-machines) fit it, but don't prove it.
The fair test, 200 machines with two cores in London and New York, was refused by their provider.

**1,000 machines were not reached.** Their provider would not start that many, nor 500. `zoned-scenario` has both
sizes, which have not been run.

## Four roomy machines

Commit `8ce817c`, run once, when only four machines could be had. Each had eight cores and was a zone, 16 to 205 ms from
the others, with the same MTU and loss. It held its zone's relays and load generator, and three held a store node too. So traffic
inside a zone never left its machine, and nothing was added to what callers sent.

The scenario is that of 45 machines with the same load, less the sites outside London, New York, Frankfurt, Paris, São Paulo
and Rio. That leaves 18 relays, and `frankfurt/1` is cut off in place of `tokyo/1`, by routing rules that drop its UDP port.

| | 4 machines |
|---|---|
| **all four promises** | **held** |
| calls admitted, at once, refused, dropped | 704, 356, 30, 0 |
| usable, and longest gap | 100%, 165 ms |
| packets sent, lost | 3,019,188, 13 |
| duplicate, foreign, corrupt or late | 0 |
| messages acknowledged, lost | 25,774, 0 |
| cores for each relay: mean, busiest | 0.115, 0.146 |
| trunks for each relay | 17 |
| probes a second for each relay: mean, most | 7.1, 12 |
| probe kbit/s for each relay: mean, most | 3.9, 6.7 |
| link state a second for each relay: mean, most | 6.2, 16 |
| clocks: hard bound, disagreement | 99 ms, 0.9 ms |

| calls hit, usable, median and longest gaps | 4 machines | simulated, same files |
|---|---|---|
| kill a relay | 48, 100%, 118 / 142 ms | 39, 100%, 114 / 128 ms |
| pause a relay | 78, 100%, 113 / 165 ms | 90, 100%, 109 / 171 ms |
| cut a relay off | 20, 100%, 99 / 122 ms | 27, 100%, 121 / 144 ms |
| cut London to New York | 158, 100%, 99 / 121 ms | 156, 100%, 97 / 118 ms |
| congest it to 12 Mbit/s | **no call was hit** | 161, 99.4%, 83 / 210 ms |

- **This run does not test congestion.** The calls that the cut had moved were still on their detour, and began to return
  20 s after the link healed. In the simulator they were back within 11 s. A link is shunned for 5 s after it fails, and twice
  as long after each further failure, so the earlier faults may have counted against it. That is a guess.
- **The whole surge was refused**, all 30 calls. The simulator admits 3, and the earlier runs admitted 4. That breaks no promise,
  but room went unused, and we have not found why.
- The machines were under half busy, and no relay was woken late more than 10 times in the run, against hundreds in London and New
  York at 200 machines. The gaps then match the simulator's. But the commit, the size and the callers' delay changed too.

## Power cuts

`world/power-cuts.toml`, on the 45 machines, with etcd 3.4 behind `meshline store` in London, New York and Frankfurt.
Half the calls had a party offline, so that what was acknowledged to the other existed only in the store. In the middle of
that the leader lost power, and later all three did, with every write that had not been synced.

Of 86,957 acknowledged messages, 8,801 were acknowledged while their receiver was away. **None was lost, repeated or
reordered.** The cell served again 2 s after the three were restarted, and had all three nodes after 10 s. No call was
dropped or became unusable. This was run once.
