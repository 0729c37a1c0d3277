# What the heir of TURN calls does first

Code: `core/turn/handover.rs`, `LastMile::resume`, and `daemon/lanes/floating.rs`. The machine was as in [what a TURN packet fetches](what-a-turn-packet-fetches.md). Each figure is from one run.

## The problem

An heir now waits 35 ms longer than in 0.3.0, so that a stall moves nothing. In the simulator that takes the median gap after a crash from 92 to 118 ms, and the loss of a stream from three packets to four or five.
A usable stream has no gap of 200 ms, and loses at most five packets or 1%. So little is left for the heir's own work, and `two-crash-turn-floating` kept 96 to 98% of the calls that it hit, where 0.3.0 keeps 99.5 to 100.

The heir was fully busy for 400 ms. It adopted 1,500 allocations of four pairs each, and half of those had no call. One turn took 23 ms, with 3,001 page faults: [the reserve](a-takeover-on-warm-memory.md) counted only standbys' sessions, and TURN has none.

## What was done

| change | |
|---|---|
| an allocation's pairs are allocated at once | They were moved three times |
| once there is a lease, allocations without calls are adopted 16 in a turn, and not 128 | That is as fast as their ports are opened. A client that is heard is still adopted at once |
| the reserve keeps 8 KiB for each allocation and each call at a floating address, and is freed when a term begins with records | It costs that memory: about 20 MB at 700 calls in a site of two |
| a client with no clock in its record is challenged by a timer, as the lease begins | It was challenged with its first packet 45 ms after its adoption, which is late on a busy heir |

The first three were timed together. The build also has the cheaper packets, and paced from the first turn on.

| build | calls | usable of those hit, % | gaps in ms: median; slowest 1% |
|---|---|---|---|
| 0.3.0 | 539, 585 | 99.5, 100 | 127, 107; 198, 145 |
| `f3b14ee3` | 614 | 97.6 | 148; 216 |
| with the first three | 608 | 99.8 | 131; 141 |
| "Find the pages of a batch's TURN records together" | 686 | 98.1 | 132; 199 |
| with the timer, `ed343d6a` | 600, 707, 713 | 100 in all | 121, 135, 127; 169, 148, 157 |
| 0.3.0, in turn with those | 466, 590, 594 | 100 in all | 103, 121, 113; 135, 133, 134 |

Calls under 1.7 s old have no clock yet. Their median gap was 53 and 54 ms longer than the older calls' without the timer, and 37 with it, in a debug build. In the simulator, whose heir is never behind, the timer changes nothing.

## What stands in the way

**The row can still keep a smaller share than 0.3.0.** With calls that arrive until 0.2 s before the crash, 97% of those hit stayed usable, with the timer and without. The unusable calls that were looked at were all under 2 s old, and most lost six packets, of the 300 that they had time to send. So the share follows how many calls were admitted just before the crash.
Such a call has no clock, and in its first 500 ms no floor. So the heir must take its packets for older than they are, and drops one more as perhaps sent by the former holder. With 0.3.0's wait that still made only five.

Naming a floor from a call's first packets, or recording a clock before it has settled, would narrow that. Both touch what "at most once" rests on, and neither was tried.

A run of `2b115db2` on other, quiet cores, which had none of these changes, admitted 697 calls and kept only 66%, with no gap over 188 ms. That was not traced.

Nor was one run of `f3b14ee3` that broke the first promise. A call connected 0.4 s after the crash, on the full heir, and one of its directions was then silent for 3.9 s. It did not recur in the runs above.
