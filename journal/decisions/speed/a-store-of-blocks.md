# A store of blocks

Code: `trunk/src/session/store.rs`, and `Link::trust`.

## The problem

When [a transit relay of 40,000 calls died](../../experiments/where-a-big-relays-recovery-goes.md#on-a-rig-that-can-be-believed), its sibling fell over 200 ms behind and suspended calls. It had been 60% busy at most, and the replay is only 105 ms of traffic.
One lane shows the same with 11,000 calls. This is `perf` of it:

| % of the lane's time | the victim, before | the sibling, 70 to 400 ms after the kill |
|---|---|---|
| `memmove` | 6 | 15 |
| the kernel | 29 | 44, most of it page faults |

A trunk keeps what it has sent in a ring, which doubled when it was full. The sibling's rings began at a few kilobytes and ended at tens of megabytes.
Each doubling copied the whole ring onto unmapped pages in one turn, of up to 64 ms and 9,500 page faults. Acknowledgements waited meanwhile, so the ring filled again.
[The reserve of memory](a-takeover-on-warm-memory.md) helped little, since the allocator seldom finds so large a piece in it.

## The options

| | |
|---|---|
| a larger reserve | the copies stay. Not built |
| rings sized beforehand, from the sibling's load | a guess for each of hundreds of trunks. Not built |
| an allocation for each bundle | a call to the allocator for each datagram, and for each caller's. Not built |
| **a ring up to 32 KiB, and then a chain of such blocks** | chosen. A caller's store is as it was. A busy trunk copies nothing, and touches only as much as it holds |

A block goes with its last bundle. Eight are kept for use again, so a steady trunk allocates little, and one that has had a burst gives its memory back. The ring kept it until the trunk was idle.

## What it gains

One build with a switch, at 40,000 calls on 32 cores, with a core for each lane of the sibling. The rig's edges were the bottleneck in these runs, so usable calls don't tell the two apart.

| | rings | blocks, two runs |
|---|---|---|
| the sibling's longest turn, ms | 53 | 23, 25 |
| a lane's page faults, 100 to 340 ms after the kill | 13,100 | 6,400, 7,500 |
| the same at an edge | 6,400 | 4,800, 5,300 |
| the 90% of the embedded parties had no more late packets after, ms | 773 | 544, 442 |
| usable, % | 82 | 77, 99.2 |

On a host that took several cores, an earlier pair had 6% with rings, and 90 and 64% with blocks. The host took four times as much in the first as in the second, so that proves little.

It costs 64 bytes for each trunk that is sending by its store, and up to a bundle's length unused in each block.

## A doubted link

For a round trip after a failure, each packet asked whether the far site had answered yet. That worked out every far trunk's whole `Quality`, with its clock's bounds, to read one field.
It was 9% of an edge's time in the burst in one profile, and 7% in another. Now it reads the field. Its gain in usable calls was not measured alone.

## What is left

The sibling still takes about 1,600 page faults a lane in its first 30 ms, since the reserve is freed only once a lane is behind. That is about 5 ms.
