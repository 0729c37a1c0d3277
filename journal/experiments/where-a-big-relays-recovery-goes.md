# Where a big relay's recovery goes

The main job at full size: [a relay of 40,000 calls is killed](../../docs/test/performance.md#a-relay-of-40000-calls-dies), and every party must be heard again.
`meshline bench big` prints these tables (`testing/bench/src/big/phases.rs`). The runs are on 32 quiet AMD EPYC cores of a virtual machine. One relay is the unit that dies, so its siblings' *lanes* stand for the machines.

[The latest tables](#on-a-rig-that-can-be-believed) are at the end. The earlier ones of transit had a rig whose links read 63 ms.

## How it is counted

**The limit** is the time until the last party could be heard again, if relays took no time and nothing were sent twice beforehand.

| | ms | |
|---|---|---|
| edge | **70** | the death shows when the next packet or probe is not answered (20), a bid goes down the last mile (10), the party's next packet is due (20), comes up (10), and goes down to the other party (10) |
| transit | **115** | the missing acknowledgement crosses one link (35), and a replayed packet crosses both (70) and a last mile (10) |

The processor adds little to that. A takeover must open one ticket and send two datagrams, which is about 2 µs, or 5 ms for a lane's 2,470 parties.

| phase | it has ended for a party when |
|---|---|
| detected | it turns to another edge. In transit: when both its edges take the victim for silent |
| taken over | a sibling has resumed its leg. Lanes count that for WebRTC and for the library, with or without video. In transit a lane is done when it forwards its first packet |
| heard | its longest gap ends. That can be a second, later gap |
| backlog gone | it hears its last packet that took 30 ms longer than its path |

A lane has finished when the last of its parties has. A phase's delays are of the packets that were sent between the last phase's 90% and its own, and that arrived.
Each lane times its own reading, writing and sleep, and reads the kernel's counts of its time on a core and in the run queue, every 4 ms. *Computing* is the rest of its time on a core, so it includes page faults.
**An edge's last miles are rings in memory,** so its time in the kernel is only that of trunks. On sockets each datagram would add 2 to 3 µs.

## The first table

The relay is `a121cd83`'s. Times are ms after the kill: **half / 90% / last**. Delays are ms: **typical / slowest 1%**. Each table is of the first valid run that did not collapse. The other runs are below it.

### An edge of 44,444 parties in a site of four

All were heard again after 153 / 182 / 639. **The limit is 70,** so the 90% took 2.6 times that. 97.45% of the calls stayed usable.

| | detected | taken over | heard | backlog gone |
|---|---|---|---|---|
| 18 lanes | 179 / 219 / 246 | 207 / 262 / 298 | 223 / 631 / 639 | 642 / 799 / 2,099 |
| WebRTC audio, 39,000 | 63 / 79 / 90 | 104 / 135 / 161 | 152 / 181 / 201 | 212 / 314 / 1,723 |
| its delay | 74 / 141 | 77 / 136 | 48 / 98 | 24 / 75 |
| WebRTC video, 1,000 | 62 / 78 / 90 | the same | 163 / 191 / 211 | 212 / 314 / 1,723 |
| its delay | 74 / 146 | 77 / 136 | 46 / 96 | 24 / 74 |
| library audio, 4,334 | 91 / 128 / 246 | 152 / 190 / 298 | 164 / 200 / 639 | 584 / 723 / 2,099 |
| its delay | 115 / 215 | 84 / 154 | 75 / 149 | 40 / 120 |
| library video, 110 | 82 / 109 / 190 | the same | 159 / 189 / 249 | 482 / 635 / 2,055 |
| its delay | 105 / 223 | 58 / 119 | 57 / 90 | 23 / 66 |

A second run had 164 / 186 / 1,282, and 93.12%. A third was invalid, since the host took 3.8 cores.

### The same in a site of two, with `--admit-all`

143 / 171 / 281, and 97.79%. One run.

| | detected | taken over | heard | backlog gone |
|---|---|---|---|---|
| 19 lanes | 185 / 248 / 259 | 207 / 269 / 274 | 217 / 279 / 281 | 573 / 610 / 680 |
| WebRTC audio | 53 / 66 / 74 | 94 / 128 / 157 | 142 / 168 / 189 | 190 / 238 / 301 |
| its delay | 73 / 107 | 71 / 109 | 48 / 98 | 23 / 78 |
| library audio | 83 / 169 / 259 | 148 / 194 / 274 | 158 / 204 / 281 | 539 / 581 / 680 |
| its delay | 106 / 207 | 66 / 139 | 63 / 131 | 40 / 90 |

### Transit, with 40,000 calls

205 / 233 / 1,587. **The limit is 115.** 79.33% stayed usable.

| | detected | rerouted | heard | backlog gone |
|---|---|---|---|---|
| 6 lanes | 74 / 76 / 76 | 114 / 119 / 119 | 1,472 / 1,587 / 1,587 | 1,499 / 1,587 / 1,587 |
| embedded audio, 71,280 | 73 / 74 / 76 | | 204 / 233 / 1,339 | 520 / 1,441 / 1,539 |
| its delay | 244 / 400 | | 148 / 211 | 77 / 202 |
| embedded video, 720 | 73 / 74 / 76 | | 226 / 1,379 / 1,385 | 529 / 1,463 / 1,539 |
| its delay | 232 / 400 | | 79 / 301 | 75 / 135 |
| library audio, 7,920 | 73 / 74 / 76 | | 214 / 250 / 1,348 | 621 / 1,469 / 1,551 |
| its delay | 235 / 328 | | 170 / 241 | 96 / 215 |

**The other run collapsed, and was valid:** 224 / 1,189 / 6,289, no call usable, and gaps of up to 3.4 s. Its backlog had not gone when the run ended, 6 s later.

### What the surviving lanes did, up to the 90%

These are percent of their time. The first row of each pair ends when the first party has noticed.

| | ms | computing | kernel: receiving; sending | rings | disk | waiting: for input | for a core | for anything else | page faults |
|---|---|---|---|---|---|---|---|---|---|
| site of four | 0 to 45 | 26 | 0; 0 | 0 | 0 | **64** | 8 | 0 | 8,777 |
| | 45 to 182 | **80** | 0; 1 | 1 | 0 | 13 | 2 | 0 | 68,362 |
| site of two | 0 to 43 | 13 | 0; 0 | 0 | 0 | **83** | 2 | 0 | 7,518 |
| | 43 to 171 | **77** | 0; 0 | 1 | 0 | 12 | 7 | 0 | 60,872 |
| transit | 0 to 72 | 2 | 0; 0 | 0 | 0 | **95** | 1 | 0 | 2 |
| | 72 to 233 | **48** | 5; 6 | 0 | 0 | 26 | 13 | 0 | 59,432 |

In transit the 26% is the 40 ms in which the first rerouted packets cross the link. From then on the lanes are full.

### Why the last were last

| | the 1% that were heard last | so |
|---|---|---|
| site of four | 88% library audio. They detected at 90 / 170 / 206, against 91 / 128 for their kind. No lane stood out | **waiting for others:** a caller moves only when its standby has answered a probe, and that waits in the standby's backlog of 60 ms. Its `Attach` then waits there again |
| site of two | 97% library audio, which detected at 83 / 191 / 219 | the same |
| transit | 99% on one lane, which waited 28 ms for a core where the median lane waited 21, and had a backlog of 100 ms against 60 | **more work than time:** a lane that falls behind sheds video, and stays behind for over a second |

## What it says to do

1. **The lanes are busy, so give each less to do.** At an edge they compute for 44 µs a party before the 90%, media included. There are 1.5 page faults for each party.
2. **The tail is the library's callers, who wait for an answer.** The standby has its verdict long before they do, and should tell them.
3. **In transit the sibling is given more than it can do:** the live packets and the replay together, on cold memory.

## After the changes

They are [a report to wired callers, reviews that wait](../decisions/admission/telling-wired-callers-and-putting-off-reviews.md), and [warm memory](../decisions/speed/a-takeover-on-warm-memory.md). The runs were not in turn with the first ones, and each group had another machine of the same kind.

| | first table | with the reserve's first form | at the end |
|---|---|---|---|
| site of four: usable, % | 97.45, 93.12 | 97.99, 99.92, 95.52 | 99.90, 99.95, 99.82, 99.94 |
| its 90%, ms | 182, 186 | 171, 159, 178 | 146, 154, 172, 154 |
| site of two, `--admit-all` | 97.79 | 99.96, 99.96 | 99.95, 99.96, 99.97 |
| its 90% | 171 | 130, 146 | 143, 144, 139 |
| transit | 79.33, 0 | 67.06, 91.13, 72.88 | 91.51, 78.06 |
| its longest gap, s | 0.62, 3.4 | 2.3, 0.57, 2.3 | 0.52, 0.70 |

One more in transit had too few idle cores, and kept 79.5%. Three of an edge were invalid, since the host took 3, 9 and 12 cores. They kept 98.6, 11.9 and 99.9%. In the second most parties detected the death only after 245 ms, which was not traced. Without `--admit-all` a site of two admitted 19,338 calls, and all stayed usable.

### The site of four

127 / 146 / 3,545, so the 90% is **2.1 times the limit.** This is the first of the four runs. The worst had 137 / 172 / 875, or 2.5 times.

| | detected | taken over | heard | backlog gone |
|---|---|---|---|---|
| 18 lanes | 79 / 102 / 102 | 122 / 134 / 136 | 430 / 2,286 / 3,545 | 569 / 2,286 / 3,635 |
| WebRTC audio | 65 / 84 / 92 | 93 / 117 / 131 | 131 / 147 / 189 | 135 / 187 / 206 |
| its delay | 50 / 73 | 46 / 96 | 32 / 62 | 23 / 50 |
| WebRTC video | 65 / 84 / 92 | the same | 138 / 158 / 195 | 143 / 188 / 206 |
| its delay | 56 / 74 | 51 / 102 | 32 / 68 | 22 / 46 |
| library audio | 65 / 80 / 102 | 86 / 106 / 136 | 96 / 122 / 3,545 | 501 / 569 / 3,635 |
| its delay | 69 / 120 | 74 / 121 | 71 / 120 | 41 / 113 |
| library video | 64 / 76 / 86 | the same | 102 / 144 / 2,286 | 446 / 745 / 3,552 |
| its delay | 71 / 168 | 53 / 83 | 40 / 69 | 22 / 53 |

The library's late times are no long silences: its audio's longest gap was 152 ms. The first gap is now so short that a later one can be longer. That is probably [bundling](../decisions/admission/bundling-under-overload.md), which also makes packets wait 40 ms.

### Transit

190 / 219 / 1,421, which is 1.9 times the limit.

| | detected | rerouted | heard | backlog gone |
|---|---|---|---|---|
| 6 lanes | 73 / 74 / 74 | 112 / 118 / 118 | 401 / 1,421 / 1,421 | 530 / 1,421 / 1,421 |
| embedded audio | 72 / 73 / 74 | | 190 / 218 / 256 | 427 / 481 / 503 |
| its delay | 219 / 366 | | 130 / 184 | 98 / 168 |
| embedded video | 72 / 73 / 74 | | 200 / 239 / 457 | 436 / 495 / 503 |
| its delay | 217 / 400 | | 136 / 286 | 95 / 207 |
| library audio | 72 / 73 / 74 | | 201 / 233 / 264 | 468 / 517 / 577 |
| its delay | 219 / 327 | | 150 / 205 | 107 / 177 |

| | ms | computing | kernel: receiving; sending | rings | disk | waiting: for input | for a core | for anything else | page faults |
|---|---|---|---|---|---|---|---|---|---|
| site of four | 0 to 43 | 24 | 0; 0 | 0 | 0 | **69** | 4 | 0 | 10,108 |
| | 43 to 146 | **72** | 0; 1 | 1 | 0 | 22 | 1 | 0 | 11,108 |
| transit | 0 to 69 | 2 | 0; 0 | 0 | 0 | **94** | 2 | 0 | 4 |
| | 69 to 219 | **43** | 4; 7 | 0 | 0 | 32 | 12 | 0 | 21,060 |

At the edge a party now takes 30 µs of computing before the 90%, media included, against 44. Of the last 1%, 73% were on one lane, whose backlog reached 33 ms against the median lane's 21. In transit 40% were on one lane, with 62 ms against 41.

## What stands in the way

**In transit, mostly the rig.** Its 21 threads are full in the burst. With 26,667 calls and four lanes at the sibling, each of those has as many calls as before, and the rig has time: 100% stayed usable, and the 90% was 179 ms.
Two trials were not kept. Their runs vary more than they differ.

| trial | usable at 40,000, % | |
|---|---|---|
| none | 91.5 | |
| an unmeasured trunk sends no parity beyond 64 kB in flight | 95.0, 77.0 | parity was 6% of the sibling's time in the burst. With 26,667 calls the 90% was 177 ms |
| that, and the rig's edges say when they are 5 ms behind, as a real lane does | 93.3, 98.2 | a truer rig, and worth a second look |

The gaps of seconds in transit were all video's, in runs whose backlog lasted to the end while the sibling had 39% of its time to spare. So the rig's edges were behind. That their lateness was taken for congestion is a guess.

**For both parties of 40,000 calls at one edge, the cores.** One run with the reserve's first form, in a site of four, kept 11.6%, and had gaps of 3 s before the kill. The victim took 16 cores, the rig 8 and the idle siblings 3.7.
After the kill the siblings' 18 lanes computed for 90% of the next six seconds, and 12 of them suspended calls. So they lack the time for the media alone, and no quicker takeover would help.
It would take about 32 lanes at the siblings and 14 threads for the rig, so some 52 cores. The takeover of that many fits a lane that has the time: on a loaded machine, in a site of two, one lane took 4,444 parties, and the longest gap was 153 ms.

**At the edge, what is left of twice the limit** is the verdict (43 ms, where the limit has 20), the rig's own time to answer 40,000 bids (the last party turns 35 ms after the first), and 50 ms of takeovers with a flat profile. A takeover still allocates, and its cost alone was not measured again.

**The gap of 2.3 s** that an earlier run in a site of four had did not come again in a valid run of that size, so it is still untraced. In one invalid run all gaps over 1 s were video's, which an overloaded lane drops first.

## On a rig that can be believed

[The rig was mended](../decisions/testing/a-big-rig-that-can-be-believed.md), and now times the lanes of the two edges too. Each group of runs had another virtual machine of 32 AMD EPYC cores, and none was in turn with another build.
No run in the tables below had a wrong, repeated or late packet, or a wrong message.

### Before any change

The relay is `f3b14ee3`'s. Three runs in transit were valid, and kept **43.6, 41.6 and 52.9%** usable, with gaps of up to 1.6 s. This is the first: 224 / 1,105 / 2,091, against a limit of 115.

| | detected | rerouted | heard | backlog gone |
|---|---|---|---|---|
| 6 lanes | 75 / 77 / 77 | 128 / 133 / 133 | 1,717 / 2,091 / 2,091 | 4,300 / 4,700 / 4,700 |
| embedded audio | 75 / 77 / 77 | | 218 / 1,104 / 1,222 | 2,160 / 2,619 / 2,744 |
| its delay | 220 / 369 | | 114 / 351 | 86 / 117 |
| library audio | 75 / 77 / 77 | | 235 / 1,116 / 1,283 | 3,393 / 4,506 / 4,700 |
| its delay | 250 / 366 | | 152 / 366 | 107 / 176 |

| % of the time | ms | computing | kernel: receiving; sending | waiting: for input | for a core | page faults |
|---|---|---|---|---|---|---|
| the sibling | 0 to 73 | 2 | 0; 0 | **91** | 6 | 2 |
| | 73 to 1,105 | **56** | 4; 6 | 21 | 11 | 105,010 |
| the edges | 0 to 73 | 44 | | 54 | 0 | 19,760 |
| | 73 to 1,105 | **62** | | 27 | 9 | 256,155 |

Nothing waited for a disk. The last were on one lane, with a backlog of 258 ms. The median lane's was 219, and three suspended calls. So they had **more work than time,** and much of it was [growing their stores](../decisions/speed/a-store-of-blocks.md).

An edge in a site of four kept 99.3 and 99.6%. Its 90% were heard after 168 and 172 ms, and its siblings computed for 70 and 73% of that time.

### With the stores in blocks

They are the store of blocks, a cheaper doubted link, a replay from one buffer, and cheaper packets for trunks and stock clients. **The rig changed too:** each lane of the sibling and of the edges has a core.
So the gain is not all the relay's. With that rig throughout, 0.3.0 kept 30.6% in one run. Its relay between the new edges kept 99.5%, with a 90% of 203 ms, so the edges matter most.

| transit, 40,000 calls | the host made the cores wait, s | usable, % | longest gap, ms | heard, ms | 90% as times the limit |
|---|---|---|---|---|---|
| the rig as it is | 0.5 | 99.99 | 620 | 157 / 168 / 1,576 | 1.46 |
| | 2.9 | 99.98 | 631 | 156 / 170 / 1,630 | 1.48 |
| | 90 | 7.7, invalid | 4,251 | | |
| with a warm heap for the edges | 0.1 | 100.00 | 183 | 150 / 162 / 491 | 1.41 |
| | 1.7 | 100.00 | 538 | 151 / 163 / 1,515 | 1.42 |
| the same, with 10 lanes at an edge | 27 | **45.1** | 3,025 | 188 / 4,167 / 5,313 | |
| edges on any core, warm | 10 | 99.98 | 565 | 155 / 172 / 1,564 | 1.50 |
| the same, cold | 2.2 | 99.98 | 499 | 161 / 180 / 1,592 | 1.57 |
| | 147 | **93.8** | 626 | 179 / 216 / 1,731 | 1.88 |
| 9 lanes at an edge, on cores that the parties don't share | 1.2 | 100.00 | 189 | 161 / 172 / 515 | 1.50 |
| | 147 | 0, invalid | 5,007 | | |

The first row's run had the victim on any core. Nine parties in ten are embedded and have no last mile, so their own limit is 105 ms, and 168 is 1.6 times that.
This is the fifth row, the only one whose whole report was kept:

| | detected | rerouted | heard | backlog gone |
|---|---|---|---|---|
| 6 lanes | 69 / 71 / 71 | 104 / 108 / 108 | 443 / 1,515 / 1,515 | 797 / 4,384 / 4,384 |
| embedded audio | 67 / 70 / 71 | | 150 / 158 / 177 | 293 / 334 / 411 |
| its delay | 182 / 271 | | 95 / 146 | 100 / 148 |
| embedded video | 67 / 70 / 71 | | 157 / 169 / 180 | 299 / 407 / 411 |
| its delay | 181 / 270 | | 99 / 149 | 96 / 148 |
| library audio | 67 / 70 / 71 | | 162 / 174 / 470 | 693 / 799 / 1,017 |
| its delay | 191 / 318 | | 130 / 209 | 112 / 187 |
| library video | 67 / 70 / 71 | | 171 / 187 / 1,515 | 656 / 772 / 4,384 |
| its delay | 189 / 278 | | 127 / 170 | 98 / 171 |

An edge of 44,444 parties in a site of four kept 99.91 and 99.95%, with gaps of 181 and 193 ms at most. Its 90% were heard after 142 and 147 ms, or **2.0 and 2.1 times the limit.** This is the second:

| | detected | taken over | heard | backlog gone |
|---|---|---|---|---|
| 18 lanes | 84 / 95 / 95 | 138 / 148 / 150 | 419 / 4,096 / 4,140 | 574 / 4,452 / 4,462 |
| WebRTC audio | 64 / 79 / 87 | 97 / 118 / 146 | 133 / 147 / 168 | 162 / 215 / 4,029 |
| its delay | 59 / 83 | 56 / 82 | 44 / 76 | 22 / 67 |
| WebRTC video | 64 / 79 / 86 | the same | 141 / 156 / 180 | 162 / 195 / 4,029 |
| its delay | 60 / 83 | 56 / 82 | 40 / 75 | 22 / 65 |
| library audio | 63 / 77 / 95 | 84 / 113 / 150 | 95 / 129 / 4,140 | 525 / 4,358 / 4,462 |
| its delay | 71 / 127 | 79 / 129 | 81 / 126 | 23 / 99 |

| % of the time | ms | computing | kernel: receiving; sending | rings | waiting: for input | for a core | page faults |
|---|---|---|---|---|---|---|---|
| transit: the sibling | 0 to 64 | 2 | 0; 0 | | **97** | 0 | 12 |
| | 64 to 163 | 41 | 4; 5 | | **48** | 0 | 23,141 |
| transit: the edges | 0 to 64 | 29 | | | **64** | 5 | 1,322 |
| | 64 to 163 | **51** | | | 34 | 14 | 15,701 |
| an edge's siblings | 0 to 46 | 26 | 0; 0 | 0 | **71** | 0 | 7,408 |
| | 46 to 147 | **75** | 0; 1 | 1 | 20 | 0 | 5,619 |

| why the last were last | |
|---|---|
| transit, the last 1% | 89% were the library's audio, whose last mile adds 10 ms. No lane stood out |
| transit, the very last | the library's video, [cut for a second](../bugs/congestion/bug-a-paced-replay-cut-video.md) |
| an edge, the last 1% | 48% were on one lane, with a backlog of 51 ms against 34. Its parties noticed the death last |
| an edge, the very last | no long silence: the library's longest gap was 177 ms. Its first gap is so short that one after 4 s was longer, in a run from which the host took 1.7 cores |

### Where it breaks

Each is one run of the changed relay, but for the 60,000.

| | usable, % | longest gap, s | what gave way |
|---|---|---|---|
| transit, 2% with video and not 1% | 97.0 | 0.6 | some lanes of the edges were 85 ms behind. One gap before the kill was 251 ms |
| transit, 50,000 calls, `--admit-all` | 63.8 | 3.3 | the edges, which waited for a core for 24% of the time. The sibling was idle for 46% |
| transit, 60,000, before the changes | 0, invalid | 5.7 | everything, before the kill |
| an edge of 56,000 parties, `--admit-all`, under `perf` | 98.1 | 1.8 | one of the 18 lanes suspended calls |

### What stands in the way now

**In transit, the verdict and the packets' own spacing.** The death is noticed after 67 to 70 ms, of which 35 are the link's and 30 the trunk's margin. A packet then needs 70, and each party's next one is up to 20 ms away. That makes 158, which is the embedded parties' 90%.
A shorter margin would take a stall for a death.

**On a slow host it still collapses.** In both valid runs whose host made the cores wait for over 20 s, under 99% stayed usable. In one the edges stayed 300 ms behind for four seconds. The rig's edges are 40 to 50% busy and share the machine with the parties, so a host that takes a few cores leaves them too little.

**At an edge, media.** A sibling's lane computes for 76 ms before the 90%, or 31 µs for each of its 2,470 parties. By the victim's own cost, their media alone takes 60% of a lane from the moment that they turn.
The profile of the burst is flat: copies have 6.6%, reading a batch 5.3, and no function of the takeover over 1.7. Nothing was changed there, and a takeover's cost alone was not measured again.

**Two leads.** With 140 sites each lane of an edge spends 7% of its time on shortest paths, since every advertisement voids its trees. And where the edges had their own cores, two of 18 lanes fell 88 ms behind and the median one 12. Those may be the two that keep link state, which was not traced.
