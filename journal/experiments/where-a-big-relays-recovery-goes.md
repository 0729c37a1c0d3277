# Where a big relay's recovery goes

The main job at full size: [a relay of 40,000 calls is killed](../../docs/test/performance.md#a-relay-of-40000-calls-dies), and every party must be heard again.
`meshline bench big` prints these tables (`testing/bench/src/big/phases.rs`). The runs are on 32 quiet AMD EPYC cores of a virtual machine. One relay is the unit that dies, so its siblings' *lanes* stand for the machines.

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
