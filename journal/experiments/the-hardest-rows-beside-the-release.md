# The hardest rows at peak load, beside the release

Eight rows of `meshline bench peak` ran on `0f4a15b6` and on `61ee3f41` (with the benchmark added), in turn, with seeds 1 to 3.
They follow [the bids at once](../decisions/admission/bidding-for-all-parties-at-once.md) and [the earlier answers to overload](../decisions/admission/the-first-moments-of-an-overload.md).

Four rows ran at a time on 32 AMD EPYC cores, with the same `--calls` for both versions. The host was slow: the new version admitted up to a quarter fewer calls than [on an earlier one](peak-load-with-the-flow-table.md).
So about 1.6 times the limit was offered, and not 1.25. Lone relays were 85 to 96% busy before the fault, probably with the handshakes of refused callers. In the first round the cores also waited 78 and 132 s for the host.

| row | calls | `61ee3f41` | ratio of medians | usable of those hit, % | of the others | longest gap, ms | promises broken | met |
|---|---|---|---|---|---|---|---|---|
| `two-crash-webrtc` | 545, 610, 577 | 593, 635, 716 | 0.91 | 100, 100, 100 | 100 | 111, 121, 126 | none | 3 |
| `two-crash-webrtc-video` | 472, 459, 511 | 537, 503, 600 | 0.88 | 99.1, 99.5, 99.2 | 100 | 127, 135, 130 | none | 3 |
| `three-crash-webrtc-video` | 859, 944, 933 | 861, 918, 982 | 1.02 | **98.2, 98.4, 98.7** | 100 | 118, 138, 130 | none | 0 |
| `one-double` | 756, 860, 813 | 729, 743, 834 | 1.09 | 45.7, 35.6, 40.2 | | 560, 2,052, 524 | 1, once | 3 |
| `neighbour-dark` | 1,386, 1,460, 1,515 | 1,357, 1,466, 1,278 | 1.08 | 0, 0, 0 | 100, **2.7**, 99.8 | 630, 6,005, 5,992 | 1 and 4, twice | 2 |
| `lone-hiccup` | 1,201, 1,362, 1,279 | 997, 1,037, 1,283 | 1.23 | 33.4, 0.8, 0 | | 379, 301, 457 | none | 3 |
| `lone-pause` | 1,217, 1,260, 1,275 | 1,027, 1,092, 1,350 | 1.15 | 14.5, 0, 0 | | 3,358, 404, 447 | 1, once | 3 |
| `lone-theft` | 1,236, 1,280, 1,416 | 1,290, 1,327, 1,526 | 0.96 | 34.4, 5.7, 28.9 | 100 | 706, 727, 2,052 | 1, each time | 3 |

`61ee3f41` met no aim. It kept 4.6% of the calls hit in one run, and none in the others. Two of its runs were invalid.

**In two runs of `neighbour-dark` loss never ended, and one ruined the neighbour's own calls.** That was not traced.
In the simulator, with the neighbour left 80 or 70% of its core, this version keeps all its own calls, and `161ee140` keeps 82 and 67%.

`two-crash-webrtc-video` had 97.1 to 99.2% on another host, so it may not meet its aim every time.
