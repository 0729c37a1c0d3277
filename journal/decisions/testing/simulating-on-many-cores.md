# Simulating on many cores, with the same result on any number

*Written at `f80dac2`, with figures from working copies of that time.*

**The problem.** The shipped relay and caller cost about 22 µs of CPU for each media packet end to end
(`single-failures`: 9.6 million packets, 216 s of CPU). On one thread that is minutes for each try of a policy.
A profile was flat, with nothing over 8% and the engine's own functions at about 1% each, so the answer had to be more cores.

**Options.**

| option | verdict |
|---|---|
| One event queue, one thread | 21 s for the first 7 s of `single-failures` |
| Windows of 0.2 ms with a barrier after each | not built: 280,000 barriers a run, each waiting for the slowest thread |
| An island for each relay | not built: the relays of a site share their links' queues, and are 0.2 ms apart |
| An island for each site and for each crowd of callers, each running as far as its neighbours allow | chosen: 6.5, 5.4 and 4.6 s for the same 7 s on 4, 8 and 16 threads |

Callers are an access leg from their site, so they make islands with 10 ms of room even in a world of two sites.
The busiest site sets the pace. All figures are from a 32-core machine that was busy with other work (load 30 to 120).

**What failed.** The first version started its threads anew for every 100 ms stretch, and so waited each time for
the last of them to be scheduled only to exit. Keeping the threads took the first 8 s of `control-chaos` from 2.7 to
1.9 s, and the first 7 s of `single-failures` from 7.4 to 6.0 s, at a load of about 77. The reports were identical.

**A wrong guess.** Huge pages were expected to matter, since the time goes on cache misses. They saved 11% of the CPU.

**Jitter keeps the order** of datagrams, since the format has a separate key for reordering. It is drawn as time
passes and not for each datagram, or a busy link would sit at the maximum and have no jitter at all.
