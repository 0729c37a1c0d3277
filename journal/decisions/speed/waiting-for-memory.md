# Waiting for memory

*Written between `8f9b9bf` and `6d452e7`, with figures from working copies of that time.*

**The problem.** The lab's load generator took 13 µs for each packet, and an edge 9, with no function over 3% of either
profile. A throwaway program ran the real callers and two real edges in one thread, with no sockets. With 200 callers a
packet cost the callers 3.3 µs and the edges 4.0; with 8,000 it cost 11.1 and 7.8. The code was the same, so the rest was
waiting for memory: a caller's state is some twenty small allocations, and 20 ms pass between two uses of each.

**The options,** in µs for each packet, with 8,000 callers on a busy Intel machine, two to four readings each:

| | callers | edges |
|---|---|---|
| as it was | 10.3 to 11.4 | 7.2 to 8.0 |
| huge pages | 8.6 to 9.4 | 6.0 to 6.6 |
| prefetching one caller at a time | 5.6 to 7.3 | |
| four at a time | 4.3 to 4.6 | |
| twelve at a time | 5.0 to 5.3 | |
| **six at a time,** later, on a busier machine | 5.5 to 5.6 | 4.7 to 4.8, against 7.5 to 7.6 just before |

Prefetching goes over a batch in passes, each one pointer deeper than the last, so that the batch's misses overlap.
It needs to know where the keys are. aws-lc hides them behind a pointer of its own, so packets are now sealed with `ring`,
which was as quick (about 150 ns for 150 bytes, and 300 for 1,300, with either).

Then on 32 AMD cores, with 26 copies of the program running at once, each with 4,000 callers:

| | callers | edges |
|---|---|---|
| **six at a time** | 7.5 | 6.0 |
| three at a time | 7.6 | 6.0 |
| a pipeline: one pass for each of the next six callers, between packets | 8.0 | |
| into the second cache instead of the first | 7.6 | 6.1 |
| six at a time, with huge pages | 5.6 and 6.7 | 4.4 and 5.3 |
| six at a time, with only two copies running | 4.1 | 3.0 |

**The choice** is batches of six. Huge pages would save a further tenth to a quarter, but a large run with them
[stalled](huge-pages-and-stalls.md) for 18 s. **The cost** is one more cryptographic library, one `unsafe` instruction that
can't fault, and, by a profile, about an eighth of the time when everything is in the cache already.

**What is left.** The last row is the limit of one machine: when all its cores are at it, each packet costs nearly twice as much.

**A wrong guess.** [An earlier try](what-a-packet-costs.md) at prefetching gained nothing, and we took that for a verdict. It
was measured with about a hundred callers on each edge, where the kernel is most of the cost.
