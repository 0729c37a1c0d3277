# A longer beat under load

Code: `core/relay/src/beat.rs`. It follows [letting input gather](letting-input-gather.md) and [a flat profile](a-flat-profile.md#the-beat-against-the-delay).

## The problem

A lane let input gather for 1.4 ms, and for less as its load rose, so that a turn had at most 40 datagrams. That served an aim of 3 ms for the p99 through two edges, which it never met.
It made the beat quickest just where time is dearest, and a lane admits calls by how busy it is. A call has 300 ms, so the aim became 12.

## The options

A tester first tried a fixed tick of 4 ms, at loads that filled 35 to 55% of a core:

| calls | gain |
|---|---|
| WebRTC audio; the same with 20 trunks | 1.16; 1.29 |
| WebRTC video | 1.15 |
| TURN audio | 1.22 |

| option | result |
|---|---|
| always 4 ms | a nearly idle relay would add 2 ms to each packet, and has no use for the time |
| 4 ms above a quarter busy, and 1.4 below | not built. The longer beat makes the lane less busy, so near the threshold it would swing |
| in proportion to `busy`: 1.4 ms up to 7%, and 4 from 20% | built, in the commit "Let input gather for 4 ms on a busy lane". It fails a test of overload, as below |
| **1.4 ms at any load** | chosen. At the load where a site of two refuses calls, the beat had been about 0.6 ms |
| no limit on a turn's datagrams, as in the trial | most distributions give a socket 416 kB, which holds 184 full datagrams. A lane with video reads 280 in 4 ms. So the limit stays, but it is now a quarter of the buffer that the kernel has granted: 46 datagrams there, and 910 with 4 MiB |

## What 4 ms gains by itself

| | gain | p50; p99 through two edges, ms |
|---|---|---|
| WebRTC audio, 700 calls | 1.08, 1.11 | 6.1; 11.1. Before: 3.4; 6 to 10 |
| the library's audio, 700 calls | 1.06, 1.07 | 6.3; 11 |
| WebRTC audio, with the core 80% busy, on another machine | 1.02, 1.04 | |

The first two are from a crowded Xeon, [in one rig](a-record-that-is-cheap-to-fetch.md#how-it-was-measured) whose two edges had one beat each. That understates it, since each edge gets the other's bundles.

**The gain ends where the core is full,** because a lane that never sleeps has long turns whatever its beat. That explains why the tester's three changes gave 1.46 at a usual load and only 1.24 at the limit:
the other two gave 1.19 and 1.03 by themselves, which is 1.23. So the beat raises the calls that are admitted, and not those that a core can carry. [The reserve](../admission/what-a-lane-really-inherits.md) was measured again for that reason.

## The simulator, and why 4 ms was taken back

Its model of a real lane woke for each datagram. It now runs the same `Beat`, which is why that moved into the core. So worlds with `host_scale`, `core_share` or a `starve` fault have the delay, the late timers and the bursts.
A modelled wake-up costs nothing, so they have little of the gain. Other worlds have no beat, as they have no processor time.

With 4 ms, `one_that_they_have_not_costs_some_video_and_no_audio` failed. An edge dies, its siblings lack the time for its callers, and no audio may suffer. It had passed on an earlier day's code, so it was run on more seeds:

| beat | seeds that fail |
|---|---|
| none, as the simulator had it | 0 of 40 |
| 0.5 ms | 0 of 20 |
| **1.4 ms** | 0 of 20 |
| 2.5 ms | 4 of 40 |
| 3 ms | 3 of 40 |
| up to 4 ms, by `busy` | 5 of 40, and 3 of 20 with chores at their own pace |
| the same, but 1.4 above 80% busy | 3 of 20 |
| the same, but 1.4 while overloaded or standing in | 3 of 20 |

In the three that were traced, the harm comes in the 400 ms after the death, before video is shed. The backlog, the callers' bundling and the path then add up to about 300 ms with any beat. A few more, at relays that are not in trouble themselves, make over 1% of a call's audio slow.
So the guess that a lane could simply hurry when it is in trouble was wrong. On real processes the library's longest gap at a crash was 149 to 169 ms with 4 ms, where 200 is heard.

**A longer beat must first be paid for,** perhaps by shedding video from a backlog of 80 ms and not 90. That was not tried.

## Also

A failover's chores are done 16 in a turn, so a slower beat would have slowed them. Their timer is now one that the beat does not put off.
