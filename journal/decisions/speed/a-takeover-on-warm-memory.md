# A takeover on warm memory

Code: `daemon/lanes/reserve.rs`, and `Relay::memory_for_takeover`.

## The problem

When [a big relay died](../../experiments/where-a-big-relays-recovery-goes.md), its siblings took 60,000 to 68,000 page faults in 130 ms, or 1.5 for each party. In `perf` the kernel had 14% of a lane's time at an edge, and 34% in transit.
The memory is for legs, downlinks, the backlog and the trunks' stores. Allocating only the downlink ahead [had shown no gain](../admission/catching-up-after-a-takeover.md#what-a-party-costs), and [huge pages](huge-pages-and-stalls.md) stall.

## The design

A thread allocates and touches what a takeover would need, and frees it when any lane first leaves input unread. No data structure changes, and it serves transit too.
A lane wants 8 KiB for each party that it may inherit, or 32 MiB if a sibling reports that it is busy. Under 4 MiB in all, nothing is kept and there is no thread.

Whether mimalloc hands those pages to other threads depends on the blocks' size. A small C program freed 192 MiB, and six threads then allocated. These are their page faults:

| the reserve's blocks | small objects, 90 MiB | rings that double up to 16 MiB |
|---|---|---|
| no reserve | 23,683 | 41,892 |
| **8 KiB** | **2,462** | 17,051 |
| 1 MiB | 2,425 | 24,012 |
| 8 MiB | 6,753 | 12,696 |
| 32 MiB | 10,616 | 21,264 |

## What it gains

Page faults from the first detection to the 90%, at full size on 32 quiet cores. No other change touches these much.

| | before | after |
|---|---|---|
| an edge, in a site of four | 68,362, 67,121 | 11,108, 11,982 |
| transit | 59,432 | 21,060 |

At the 2.4 µs that a fault took in `perf`, that is about 8 ms of each lane's time at an edge, and 15 in transit. Its gain in usable calls was measured only [with other changes](../admission/telling-wired-callers-and-putting-off-reviews.md).
The 10,000 faults of the bids come before any input waits, and remain.

## The first form made siblings look dead

"Keep memory mapped for a takeover" kept about 500 MiB at each sibling in a site of four, since it counted every session, and a WebRTC party has three. What the lanes did not take was free, and mimalloc gives free memory back to the kernel about once a second, **on whichever thread comes by**.
In three runs 4,396, 2,299 and 1,355 parties changed edge again, up to 6 s later, and 98.0, 99.9 and 95.5% stayed usable. Before the reserve the last takeover had been at 0.3 and 0.6 s.

The purge was not caught in the act. But with purging off from the release until the reserve is full again, and a reserve of 192 MiB, no party moved again in a valid run.
A relay that is always behind therefore gives no memory back.
