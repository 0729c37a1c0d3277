# Each mechanism, switched off

Most mechanisms were added for one seed. To see which earn their place, we switched 22 of them off in turn at `de6200a`, and ran each build on the same
1,000 fresh seeds of the first sweep and 600 of the second, on the pinned worlds, and on up to eight scenarios. With everything on, 10 of those seeds fail.

The third column is the change in the main number, in points, with twice its standard error over the paired seeds. The fourth counts the pinned worlds that fail.
Any change of timing flips a marginal world now and then, so one such world is weak evidence.

| switched off | seeds that now fail / pass | main number | pinned | scenarios | |
|---|---|---|---|---|---|
| doubled audio | 4 / 0 | **−5.3** ± 1.2 | not run | `twenty-sites` 99 to 96.8% | kept |
| copies to a dark site's callers elsewhere | 2 / 0 | **−4.7** ± 1.4 | not run | `thin-fallback` 100 to 60% | kept |
| braids | 4 / 1 | **−1.7** ± 0.9 | not run | | kept |
| parity | **10** / 2 | **−1.1** ± 0.7 | not run | `lossy-long-haul` 100 to 0% | kept |
| flushing a bundle whose packet is nearly late | 3 / 0 | **−0.5** ± 0.5 | 0 | | kept |
| replaying round an overflowing link | 0 / 0 | **−0.3** ± 0.2 | 0 | `real-queues` 99.7 to 99.0% | kept |
| balancing a site's edges (levelling) | **7** / 0 | −0.1 ± 0.3 | **3** | | kept |
| the receiver's circuit breaker | **6** / 1 | −0.1 ± 0.3 | 0 | | kept |
| fallback advice | 1 / 0 | −0.3 ± 0.4 | **4** | | kept |
| escorts for new calls | 3 / 0 | −0.1 ± 0.3 | **3** | | kept |
| a frame to each turn | 3 / 0 | −0.2 ± 0.4 | **2** | | kept |
| rescued video takes turns with admitted video | 1 / 1 | 0.0 ± 0.2 | **2** | | kept |
| minimal video at an overloaded edge | 0 / 1 | 0.0 ± 0.0 | **2** | | kept |
| holding copies after false alarms | 2 / 0 | 0.0 ± 0.2 | 0 | late, starved hosts: 87 to 83% (five seeds) | kept |
| set-up priority for stranded calls | 4 / 1 | −0.1 ± 0.2 | 1 | | kept, weakly |
| asking siblings to probe a silent link | 3 / 1 | +0.1 ± 0.4 | 1 | | kept, weakly |
| hedges on a broken path | 0 / 0 | −0.1 ± 0.2 | 1, its own | | kept, weakly |
| probation for a relay that returns | 3 / 1 | +0.6 ± 0.7 | 0 | adding relays lost 25 packets | kept, weakly |
| dealing packets by spare capacity | 1 / 0 | 0.0 ± 0.1 | 0 | see below | kept |
| holding video when the fallback link is narrow | 0 / 0 | −0.1 ± 0.2 | 0 | see below | kept |
| a link's rest after it answers again | 0 / 0 | +0.1 ± 0.2 | 0 | | **deleted** |
| single file on a narrow link | 0 / 2 | 0.0 ± 0.7 | 0 | | **deleted** |

Two were written for crowds, which the sweeps' worlds don't have, so each was then tried in a world of its own kind:

| | on | off |
|---|---|---|
| **Dealing by spare capacity.** A full transit site of three relays loses one, with about 160 calls; 16 seeds | every call usable | promise 4 broken in 3 seeds, with 85 to 88% usable |
| **Holding video.** A site's only relay dies, and its 60 calls don't fit the link to the fallback site; 12 seeds | longest audio gap 135 to 146 ms; 49% usable | 148 to 215 ms, and 200 or more in 5 seeds; 63% usable |

The second is a trade. It costs 14 points of the main number in that world, because video that would have fitted waits for its grant too. We kept it, since
without it callers hear the failure, and with it they only see a softer picture.

We expected to delete about half, and deleted two. Six mechanisms carry the main number. The rest guard promises in rare worlds, where 1,600 seeds can't see them and only a pinned world can.

The core did not shrink either. It had 19,816 lines and 548 constants at `7a31842`, and has about 22,900 and 548. The same round added the last mile, path MTU, ports, IPv6, TLS and WebRTC parties to it.
