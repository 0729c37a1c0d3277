# TURN without a caller

**The problem.** A call through two of our TURN servers cost more than one through two of coturn's, and a relay's server had one thread.
Each allocation ran the caller library, and reached its own relay's edge over loopback. So a packet was sealed, encrypted for a trunk, acknowledged,
paced, and carried through the kernel once more, at each end.

`perf` on `meshline bench relay --quick --media video turn` gave these shares of all samples, for the same 200 calls:

| coturn | our TURN thread | our lane |
|---|---|---|
| 18.4% | 23.1% | 12.1% |

No function had over 1%. The TURN thread alone cost more than coturn, so no tuning of it could close the gap.

| option | calls for each core, times coturn: audio, video | |
|---|---|---|
| a caller for each allocation | 0.65, 0.55 to 0.59 | |
| the same, with its datagrams in a queue and not on loopback | not built | saves only the kernel's part |
| the caller for signalling, and a short cut for media | not built | two paths, and an idle trunk still probes |
| **the allocation is a party at the edge, in the same process** | 1.22, 1.26 | a dev build, against the release build above |

These are single runs at a fixed load, on a busy machine. [Performance](../../../docs/test/performance.md) has the timed ones.

The first journal entry rejected this, since it would put a second kind of leg into admission and steering. By now the ICE agent had shown that it does not:
the party sends the same `Attach` as the library, and the edge needs only another way to reach it.

**What went.** The fleet's own token issuer. The second call for video: a reservation is a rate now, so the one call raises it, in one round trip and not two.
The sibling edge, which carried a TURN call while its own relay changed its key. A key now changes by a restart, which ends the allocations anyway.

**What came.** Seven bytes on each packet, for duplicates and for pieces of large packets, where the seal took more. A note each second that the allocation is still there.

**Many workers.** Each worker is a whole server for the clients that the kernel gives it. Dividing the quotas among workers would have needed no lock, but a user's
allocations fall unevenly, and the port that is kept for RTCP is claimed from another address, so at another worker. They share those instead. A packet on the overlay
takes one lock, which is its user's own.

**The price** is delay. A packet waits for the beat of a worker and of a lane at each end: the median was 2.6 ms, where coturn's was 0.2.
