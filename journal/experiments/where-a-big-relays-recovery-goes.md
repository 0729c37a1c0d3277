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
