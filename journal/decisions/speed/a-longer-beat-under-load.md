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
| **in proportion to `busy`: 1.4 ms up to 7%, and 4 from 20%** | chosen. It has no threshold, and an idle relay is as it was |
| no limit on a turn's datagrams, as in the trial | most distributions give a socket 416 kB, which holds 184 full datagrams. A lane with video reads 280 in 4 ms. So the limit stays, but it is now a quarter of the buffer that the kernel has granted: 46 datagrams there, and 910 with 4 MiB |

## What it gains by itself

| | gain | p50; p99 through two edges, ms |
|---|---|---|
| WebRTC audio, 700 calls | 1.08, 1.11 | 6.1; 11.1. Before: 3.4; 6 to 10 |
| the library's audio, 700 calls | 1.06, 1.07 | 6.3; 11 |
| WebRTC audio, with the core 80% busy, on another machine | 1.02, 1.04 | |

The first two are from a crowded Xeon, [in one rig](a-record-that-is-cheap-to-fetch.md#how-it-was-measured) whose two edges had one beat each. That understates it, since each edge gets the other's bundles.

**The gain ends where the core is full,** because a lane that never sleeps has long turns whatever its beat. That explains why the tester's three changes gave 1.46 at a usual load and only 1.24 at the limit:
the other two gave 1.19 and 1.03 by themselves, which is 1.23. So the beat raises the calls that are admitted, and not those that a core can carry. [The reserve](../admission/what-a-lane-really-inherits.md) was measured again for that reason.

## The simulator

Its model of a real lane woke for each datagram. It now runs the same `Beat`, which is why that moved into the core. So worlds with `host_scale` or a `starve` fault have the delay, the late timers and the bursts.
A modelled wake-up costs nothing, so they do not have the gain. All pinned worlds held. Other worlds have no beat, as they have no processor time.

## The price

- Each busy relay on a path adds 2 ms on average, and 4 at worst. Between two large sites there are four. Transit's aim of 2 ms, which was missed already, is now missed by more.
- A failover has several round trips, and each waits for the beat.
