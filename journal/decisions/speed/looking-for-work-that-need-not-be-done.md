# Looking for work that need not be done

*Written between `96e3ad1` and `d47c140`, with figures from working copies of that time.*

**The problem.** We wanted 2.5 times coturn's calls for each core, 500 in `steady.toml` where we had 270, and 40,000 calls in `big-relay.toml`.
We suspected several kinds of needless work. **None was large, and all three aims were missed.** [Performance](../../../docs/test/performance.md) has the final figures.

## Where the time goes

Shares of a lane's time, by `perf` on a busy Intel machine:

| | kernel | AES-GCM | the rest of our code |
|---|---|---|---|
| an edge with 500 audio callers | 53% | 5% | 43% |
| an edge with 200 video callers | 44% | 10% | 46% |
| `steady.toml` | 43% | 7% | 50% |

Of our share, about a quarter at an edge is prefetching: a packet reads some 50 cache lines of its caller's state. No other function is over 3%.
In `steady.toml` the kernel alone takes 1.5 cores, and 500 calls for each core would allow 2.0 for everything, stores included.

| suspect | what we found, in `steady.toml` unless it says otherwise |
|---|---|
| a second encryption of sealed media | A hop would still have to authenticate those bytes, so it would save only a part of the 5 to 10% above. An observer could then match a packet across hops by its bytes. Not built |
| acknowledgements and probes of their own | 5,400 of 390,000 datagrams a second |
| the hop inside a site | 24,000 of 299,000 packets between relays. Braids need it |
| two edges for a call within one site | already one: both credentials rank the edges by the call |
| a frame's packets sent one by one | already sent together: 390,000 datagrams cross the kernel as 243,000 runs. A paced sender's can't be, unless the edge holds them |
| system calls | one `recvmmsg` and one `sendmmsg` for about 14 runs. The cost is the stack's, for each datagram, so neither io_uring nor connected sockets was tried |
| Postbag; the scheduler | neither has a function over 0.6% |

## Kept

These were timed on 32 AMD cores, whose hosts made one run differ from the next by 10% or more.

- **A slower beat at light load,** 1.4 ms instead of 0.9. Calls for each core went from 218 to 229 in one pair of runs, and from 179 to 199 in another. **The cost** is
  0.6 ms of median stretch, and the benchmark's p99 through two edges is now just over its aim of 4 ms. 1.7 ms would have added over 1 ms.
- **Prefetching again before a long turn sends.** With 8,000 calls the relays took 10.4 and 10.5 cores, against 10.7 in one without it. With 11,000 they took 12.2
  against 12.6. That is about 2%, and not clear of the noise.
- **A party in a large lab run reads its audio when it next sends,** so that its state is fetched once for two packets. The generator took 1.12 times the relays'
  processor time in two runs before, and 0.98 to 0.99 times in four runs after.

Together with everything else that was added meanwhile, a packet costs what it did at `7a31842`.

## Set aside

| | gain | why not |
|---|---|---|
| the same relay number at both ends of a call, so that fewer trunks carry fuller bundles | 14% fewer runs, and 254 to 271 calls for each core | it helps only small sites, and every backend that mints credentials would have to change |
| fat link-time optimisation, with one unit of code | 193 to 205 | the build takes three times as long |
| huge pages in the relays | 188 to 191 | inside the noise |
| huge pages in the load generator alone | about 15% with 8,000 calls | its one full run, of 12,000, collapsed |
| a heap of timers with four children for each entry | none that showed in a profile | |
| fewer lanes at the edges of `big-relay.toml` | none | the relays refused calls in every run |
| 20 or 24 load generators instead of 14 to 16 | less lateness in one run | the relays refused calls in all four runs, probably because generators have priority over them |

## Wrong guesses

- **That the gap between the benchmark and `steady.toml` was wake-ups.** Halving them gains a quarter at best. A packet there also crosses 2.7 relays instead of two, nearly alone in its datagram.
- **That large runs have a large fixed cost.** The relays took about 13 cores for 11,000 calls and for 20,000 alike. That was only all that the machine had left to give them.
