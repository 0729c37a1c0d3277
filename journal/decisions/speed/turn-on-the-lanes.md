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
