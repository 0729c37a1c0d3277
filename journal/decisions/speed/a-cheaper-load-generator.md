# A cheaper load generator

**The problem.** `big-relay.toml` has 40,000 calls, or 4 million packets a second. On 32 cores that leaves 8 µs for two callers, three relays and the emulated network together.
Three shortened runs of 20,000 calls on a quiet machine, with the trunks' fast path, were all invalid, with 15,400 to 16,700 calls hit:

| run | load generators | idle | worst lateness |
|---|---|---|---|
| eight lanes | 33% of the machine | 16% | 8.7 s |
| four lanes | 46% | 6% | 7.5 s |
| four lanes, huge pages in every process | 29% | 32% | 7.7 s |

So the generators fell behind while cores were idle, and calls that joined late probably put their handshakes on top of the fault.

**The changes.** They were measured together, twice in turn, with 2,000 calls on eight cores of a busy machine, in an optimised build with assertions. Figures are µs for each packet, from a profile.

| change | what it should move | before | after |
|---|---|---|---|
| in a large run each generator has a core of its own | time spent waiting for a core | 8.5, 9.6 | 2.6, 2.7 |
| | events over 1 ms late | 40%, 33% | 12%, 13% |
| unread datagrams stay in their batch; lookups have a loop of their own | copying and bookkeeping | 1.04, 1.14 | 0.85, 0.85 |
| batches are sorted by integers | sorting | 0.17, 0.16 | 0.13, 0.13 |
| the heap is touched as huge pages before the run, and kept | all the rest | 11.3, 10.3 | 9.7, 9.9 |
| **together** | | 12.5, 11.6 | 10.6, 10.9 |

By themselves, with no kernel, huge pages made callers 13 to 25% cheaper. Only their first touch [stalls](huge-pages-and-stalls.md), so they are allowed only while the heap is warmed.
Relays would gain 10 to 23% of their time in user space, but would have to take their memory at the start and never give it back. That was not done.

A generator let one call join in each round, so long rounds starved the joins. It now lets in one for every 2 ms of the last round, up to eight. That matters only near the limit, and was not measured.

**A cost, perhaps.** Relays refused 62 and 88 calls in those runs, against 5 and 0 before. On four cores they refused fewer than before, in three runs of three.

**Shared memory for the last miles was not built.** Callers that share an address already cross the kernel in runs. The kernel was 15 to 21% of the generators' time, so it can't give the factor of two that is missing.

**What is left.** The profile is flat, and most of it is the caller's own code waiting for memory. A party is 7 KB, of which call control is 2.8, and all of it is prefetched for each packet.
`Caller::advance` reviews every part each time, and reads the trunk's whole `Quality` twice, which alone is 6%. A path for the usual packet that touches only the keys, the windows and one deadline is the next step.
