# A big rig that can be believed

Code: `testing/bench/src/big`. It follows [a relay of 40,000 calls on one machine](a-relay-of-40000-calls-on-one-machine.md).

## The problem

Of twelve runs of `bench big`, eleven were invalid, and the collapses in transit were put down to the rig. [A tester](../../experiments/whether-recovery-keeps-relays-overloaded.md) found three faults in it.

| fault | effect | now |
|---|---|---|
| Its clock was not the wall clock's | real relays added an error to each age, so links read 63 ms for 35 | it begins with the wall clock's timestamp, as a relay's does |
| One thread was link, edge and parties | a full edge put jitter on its link, and no rule could tell it from a late rig | each lane of an edge has a thread. Others run the links and the parties, with delay lines between |
| Its edges were never told that they were busy or behind | they neither refused nor shed | they read for 5 ms at a time, report their backlog, and measure their time with the relay's own code |

A link's delay counts from the kernel's time of arrival, and a packet is heard when its edge handed it over. So a late thread of the rig changes little until it is late by a link's length.

## When a run is invalid

| | before | now |
|---|---|---|
| the parties' threads: 1% of turns 20 ms late, or one 150 | invalid | invalid |
| the links' threads: 1% of turns 20 ms late, or one 100 | not apart | invalid |
| the rig lost datagrams, or the victim had under 95% of the calls | invalid | invalid |
| under a tenth of the cores idle; the host stopped a core for 100 ms, or took 5% of them | invalid | printed, and **the run counts** |

What counts as usable, and every check of packets and messages, is unchanged. The first three runs were valid, and kept 42 to 53% usable: the collapse was the relay's.

## Who runs where

Each row is single runs of `bench big transit` on 32 cores of a virtual machine. The groups had different hosts and builds.

| tried | found | |
|---|---|---|
| every thread on any core | the sibling's lanes waited for a core for 21% of the recovery, with 2 cores idle. 52% usable | |
| **a core for each lane of the sibling** | 0%. 77, 99.2 and 75% usable, the last under `perf` | kept: a real sibling has its own host |
| **a core for each lane of an edge** too | in those runs some lanes of the edges were 83 to 119 ms behind, and the median 21. A build later: 40 to 54 at most, but 45 without it | kept, though one run shows no gain. It may have been the relay's changes |
| a warm heap for the edges | 16,000 to 19,000 page faults for 62,000, and the 90% were heard after 162 and 163 ms for 168 | taken out: a lone edge has no such reserve. It is in "Give each lane of the big rig's edges a core, and warm their heap" |
| 8 or 10 lanes at an edge, and not 12 | they are over 62% busy when the host slows, and refuse calls | |
| 12 or 16 threads for an edge's parties, and not 8 | the 90% turned to a sibling after 76 and 68 ms, for 82 and 87. The rest was the rig's time to answer 40,000 bids | 12 |

The rig never gives memory back to the kernel, since that stops all of its threads. The relays under test do.

## What it costs

**The aim was 12 cores, and is missed:** it takes 15 to 17 before the kill, where it took 17 to 18.
The same load for each lane takes 12.5 by proportion on eight cores of an otherwise quiet machine, so the rest is probably shared caches and hyperthreads.

| of 17.2 cores, under `perf` | | |
|---|---|---|
| the two edges | 9.4 | the shipped code, for 80,000 parties. It falls as the relay gets cheaper |
| the parties | 5.7 | most is the library's 8,000 callers, who wait for memory. They now share their buffers, and are prefetched as they receive |
| 136 far sites | 1.1 | signatures of link state |
| the links | 1.0 | the kernel's copies |

So what is not a relay takes under 7 cores. A wrong guess was that fewer turns would be the saving: waking is under 3% of the edges' and the parties' time.
Fewer of the library's callers would reach the aim, but that is another load.

## What it still leaves out

An embedded party has no last mile, so its own limit is 105 ms, and the library's 115. The edges have no spool and no reserve of memory, and turn every 2 ms whatever their load.
