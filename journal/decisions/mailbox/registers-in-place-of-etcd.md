# Registers in place of etcd: tried, and set aside

**The problem.** At `61ee3f41` the target needed about 315 cells, and one slow disk at the leader all but stopped one.

**The trial.** Three nodes kept one Paxos register for each call, on fjall, with the mailbox's unchanged rules as its change function. There was no leader and no log.
A node that started merged the rows of both others before it voted. The node had 740 lines. It was written only to be measured, and is not in the repository.

Three nodes shared four busy cores. The runs were single, and 6 to 15 s long. Waits are p50 and p99, in ms.

| | etcd at `61ee3f41` | registers |
|---|---|---|
| mean calls a second | 500 (68, 252) | 5,000 (5, 34) |
| at the limit | about 610 (248, 449) | 10,000 (17, 232) |
| with state files | 250 (59, 251) | 4,000 (8, 112) |
| stored messages a second | 3,000 (61, 263) | 20,000 (3, 41) |
| left by a call | 12 keys, 2.5 kB | 1 key, 0.27 kB |
| a node is killed | no answer for 1.2 to 1.8 s, if it led | p99 6 ms, and one retry for what was in flight |
| one disk takes 0.5 s to sync | 31 calls a second, if it leads | p99 16 ms |

In 232 rounds of kills and pauses, with old, empty and damaged disks, 166,875 writes were acknowledged and no answer was wrong. With the catch-up left out, 13 rounds gave 5,518 wrong answers, so the checker could tell.
The first version collapsed to 1,700 calls a second when offered 5,000, because its queue had no bound.

**Why it was set aside.**

- It is consensus of our own under mail that was confirmed as saved. Power cuts, partitions, delay, TLS, full disks and real callers were all untested.
- A catch-up read everything: 21 s for 2 million calls, so about nine minutes for a day's, with no node to spare.
- It still needed witnesses. Three old disks without them went untold.
- fjall cuts off a journal that it can't parse, and says nothing. One bug there could strike all three nodes.
- Mail could not be carried over, except by retiring every cell.
- etcd can reach the target with 43 cells, by [storing less](what-a-cell-keeps-for-a-day.md) and [in fuller batches](fewer-and-fuller-batches.md). Their 172 cores are about 1% of the edges'.

**Others.** openraft on fjall would need the gate written again, and keeps the slow leader. NATS JetStream lost acknowledged messages with an old disk, in three trials of three. FoundationDB and TiKV were not tried.

**When to think again:** if most calls store messages, as pages do. Those still cost etcd two keys each.
