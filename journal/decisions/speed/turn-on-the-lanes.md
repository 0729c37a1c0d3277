# TURN on the lanes

Code: `daemon/turn`. [The design](../../../docs/design/lanes.md#turn) says what it is.

**The problem.** Each TURN worker was a thread of its own, beside a lane. A packet waited for two beats at each end, and crossed two queues. A lane had to guess its load from both threads', and counted only the share of a worker's time that media took.
So the checks and allocations of calls that came and were refused counted for nothing, and [lanes were 84 to 100% busy](../../experiments/turn-at-peak-load.md) where they should stop at 74.

| option | |
|---|---|
| keep the threads, and count all of a worker's time | Mends the measure, and leaves the wake-ups and the delay |
| **a worker is a part of its lane's turn** | Chosen. It deletes a loop, a beat, a watchdog and the sum of two loads |
| the same, and an allocation moves to the lane of its call | Not built. No packet would meet a queue with several lanes either. But an allocation has pairs in several lanes, and the kernel would need a map of clients |
| the same, through the [media record](../clients/one-record-for-a-stock-party.md) | Not done. The record takes only DTLS and SRTP from a party that answers challenges. TURN's dating also serves clients that ignore those, have no ICE or have their own format, so it could not be deleted, and a second way would be added |

The threads were there so that no client could delay a lane. Now the listener is read for at most 512 datagrams in a turn if most are not of a call, and that time counts as sleep, as a handshake's does. So a flood sheds and refuses no call.

The kernel chose a client's worker by a hash with a secret of the host's. A filter of 16 instructions now does, by the address and port alone, so that the heir of a floating address gives a client the same worker.

## What it gained

**A true measure of load and a millisecond of delay, and no calls for each core.** These are `bench relay turn --io sockets` on 32 EPYC cores, with all else that has changed since `6a4c57e6`. The move was not timed by itself.

| times coturn at the limit | `6a4c57e6`, on another day | three runs now | aim |
|---|---|---|---|
| audio | 1.93 | 1.72, 2.31, 1.87 | **2.5** |
| mixed | 1.75 | 1.85, 2.02, 1.63 | **2** |
| video | 2.00 | 1.85, 2.12, 1.73 | 1.8 |

Both programs at once, with 300 mixed calls, gave 0.94, 0.99 and 1.01 times the old one's calls for each core. The median delay fell from 4.3 to 3.1 ms, and p99 from 7.3 to 5.5.

The guess had been a fifth more calls, from one thread's wake-ups in place of two. Either those cost less than was thought, or the work that TURN has gained since then costs as much. That was not separated. The aim also counted on a beat of 4 ms, which was taken back.

A profile of 300 audio calls on a busy machine was flat: 36% in the kernel, 13% in `core/turn`, 5% in dating and copies, 7% in batches and prefetching, 4% in reading the clock, and the rest in the switch and the trunks.
No function of TURN's had 2%. So even a record that made TURN's own quarter free would give only 1.33. The next things to try are a pair laid out by direction, as ICE's record is, and fetching a call's `usage` and `tenure` ahead, which every packet reads.
