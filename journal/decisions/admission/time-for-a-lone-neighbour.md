# Time for a lone neighbour's WebRTC calls

**The problem.** `bench peak neighbour-dark-webrtc` has two sites of one relay each, both full of calls within their own site. When one went dark, none of its calls stayed usable, and promise 1 broke in one run of three.
The other relay was 70% busy, and was sent as many calls again. The library's callers [bundle their audio](own-calls-before-guests.md) and so fit. WebRTC's can't, and were suspended.

No order of shedding mends that. In the simulator the guests got no audio at all for the 6 s that were left.
A lone relay's death is the failure of a single relay, so the promises cover it, and its successor must have the time.

## Two changes

**A lone relay keeps time for the parties that it stands by for,** as it would for a sibling's (`forward/load/processor.rs`). The ICE agent counts them for each edge (`ice/table.rs`), and the largest count is taken.

| it counts only | because |
|---|---|
| parties whose edge is its site's only relay, and whose first successor it is | any other has a sibling, or goes elsewhere |
| calls that have no home here | these are its guests. A call between the two sites admits as before |
| their audio | video gives way |
| up to as much as its own work | a full neighbour could otherwise keep it from having any calls |
| if it has no sibling itself | a larger site keeps time for a sibling already |

**A lone relay is given 60 ms of silence, and not 140,** until it has shown a stall (`relay/site_watch/detector.rs`). It then gets twice that stall and 20 ms, up to the old 140. The library leaves such a relay after 50 ms.

| simulated at a scale of 0.25, one seed | calls admitted | usable of those hit | longest gap, ms | promise 1 |
|---|---|---|---|---|
| before | 357 | 0% | 6,010 | broken |
| time is kept | 203 | 0% | 287 | held |
| and the shorter silence | 203 | 97% | 206 | held |

| real processes, three runs on 32 EPYC cores | calls admitted | usable of those hit, % | longest gap, ms | median gap |
|---|---|---|---|---|
| `b28e3c43`, on another day | 1,176 to 1,340 | 0, 0, 0 | 1,985, 915, 608 | |
| with both | 693, 593, 711 | 79, 100, 100 | 257, 163, 165 | 171, 158, 161 |

## What it costs

**Two such relays admit about 55% of the WebRTC calls that they did,** which is about what one site of two relays admits. So the gain is bought with refusals, and is no gain in speed.
A relay whose neighbour spreads its calls over two sites should lose half as much, which was not measured.

A lone relay's first stall of over 60 ms now moves its WebRTC parties to the next site. In 300 seeds of the WebRTC sweep, 65 of them with lone relays, none of those began or ceased to fail. The needless moves were not counted.

**What we got wrong.** The shorter silence first applied to any edge with no standby. A story then had a gap of over 200 ms at the party, which its record put at under 200. It is now only for a site of one relay. A record's gap is measured at the edge, so it can still fall just short of the party's.

## What is left

A relay does not know how full its successor is. If it fills first, to 74%, and the other then fills to 44%, their sum does not fit.

**Tests.** `a_full_lone_relay_has_time_for_the_webrtc_calls_of_its_lone_neighbour` (simulator), and a unit test of the limits.
