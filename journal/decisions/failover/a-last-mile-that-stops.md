# A last mile that stops

*Figures are from the simulator, on generated traces. No recorded trace was tried.*

**The problem.** Calls without video lost up to 7.7 points of audio against plain UDP on slow uplinks that stop for seconds. We blamed our headers, but
[shrinking them](short-headers.md) hardly helped. A list of every datagram that entered the queue showed what else a caller sent into a stopped link:

- four probes to each of three relays, every 50 ms, to ask its witnesses;
- a bare acknowledgement every 24 ms, between the bundles of audio that were meant to save bytes;
- hellos to most of its relays, because it had dropped its silent fallback, and so no longer saw that the fault was its own;
- an `Attach` every 250 ms, because it had dropped its silent standby;
- afterwards, an MTU probe of 1,400 bytes to each relay, because one large bundle of audio had been split.

Longer stops showed one more fault. After 2 s without the uplink, the edge stopped sending on a downlink that worked.

**The choice.** Each of those is mended, and audio is [held while its way is known to be blocked](../../history/paths-and-hops-in-full.md#when-it-stops).
Points against plain UDP, as the mean and (the worst) of six fresh pairs of traces, each with 16 calls of 60 s. Stops last 0.5 to 3 s, and come about every 14 s.

| the uplink, in Mbit/s | up, before | up, now | down, before | down, now |
|---|---|---|---|---|
| 2 to 20 | -0.1 (-0.2) | -0.2 (-0.5) | 0.0 (-0.8) | -0.1 (-0.3) |
| 0.4 to 4 | -0.4 (-0.6) | -0.1 (-0.4) | 0.0 (-0.2) | 0.0 (-0.2) |
| the same, both directions stopping together | -0.4 (-1.1) | -0.3 (-0.8) | 0.0 (-0.1) | +0.1 (-0.1) |
| the same, with stops of up to 8.5 s | -0.4 (-1.6) | +0.8 (+0.2) | -3.1 (-6.3) | +1.0 (-0.1) |
| 0.15 to 1.5 | -2.9 (-4.8) | -0.5 (-1.0) | -0.6 (-1.6) | 0.0 (-0.3) |
| the same, stopping together | -1.9 (-2.4) | **-1.0 (-1.4)** | -0.1 (-0.2) | 0.0 (-0.2) |
| the same, behind a queue of 300 ms | -2.6 (-4.8) | -0.8 (**-1.8**) | -0.4 (-1.0) | 0.0 (-0.2) |
| 0.08 to 0.8 | -14.3 (-18.9) | **-3.0 (-4.8)** | -1.8 (-2.5) | -0.3 (-0.9) |
| 0.015 to 1.5, behind a queue of 8 s | -12.2 (-22.5) | **-4.4 (-11.2)** | -5.0 (-12.2) | **-2.5 (-7.1)** |

**What is left.** Plain UDP takes 56 kbit/s in the simulator, and Meshline 70, or more while it probes. A link that lingers between those rates carries one and not the other.
The receiver also drops what it can't prove to be under 400 ms old, which costs 0.2 to 0.6 points on the slow uplinks.

**Tried on the way**, on other traces of the last two kinds.

| idea | result |
|---|---|
| No holding | 2.1 and 1.4 points worse up. On fast links holding costs 0.1 |
| Acknowledgements not delayed while stopped | 1.2 and 1.3 worse |
| Bundle as soon as there is a queue of 100 ms; or keep bundling for a second after one | no gain; and up to 0.7 worse, with several times the needless changes of edge. Bundling is delay too |
| Bundles 40 or 120 ms apart | no better than 80 |
| Hold at a fixed queue, with no least window | 0.5 worse on the first kind: the link idles for an RTT after each stop |
| Time retransmissions from the last bundle sent, as QUIC does | 0.3 better, but fewer calls behind a lossy relay stayed usable. Dropped |
| Probe a silent standby only once a second | 0.9 better, but a caller whose edge died while it was offline came back too late. It backs off to 125 ms |
| Let the edge's answer to a probe wait for its next bundle | the standby answered first, and callers moved for nothing. Requested probes and their answers go at once |

The main number did not move: 74.3% before and 74.6% after on 200 fresh seeds of the sweep with last miles, and 77.0% and 77.3% on 250 of the first sweep.
Those runs were of near-final builds, which still timed retransmissions from the last bundle.
