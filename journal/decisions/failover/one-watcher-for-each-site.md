# One watcher for each site

**Problem.** When a site went dark, its WebRTC parties were silent for half a second, though the next site was 10 ms away. Each lane of each successor pinged that site every 75 ms, and then waited out a fixed suspicion of 150 ms.
These are median ms after the death, simulated at the peak:

| pings give their verdict | the party echoes a challenge | the suspicion ends | the party's first packet | the gap |
|---|---|---|---|---|
| 304, or 157 at best | 336 | 464 | 531 | 556 |

With a verdict in 45 ms and a last mile of 10, the floor is 105 + 3R, where R is the RTT to the next site. Without the echo it is 85 + 2R. By weight, nine tenths of the built-in cities have an R under 20.

## Trials

All were simulated, at light load with R = 10, where the gap was 450 ms. Pairs are the fault table's clean and radio columns.

| change | gap, ms | cost | |
|---|---|---|---|
| every successor probes all its trunks to that site every 20 ms | 290 | bytes between sites 4.14 → 4.81 in the table's thin world | taken, with one watcher and one trunk |
| take over at the echo | 330; with the first, 170 | 2 more needless moves in 14 runs | taken |
| bid at the verdict, with no echo | with the first, 130 | `one-way-cut` 100/97 → 74/59 | taken as one packet, after a ping round the link has failed |
| pings every 15 ms; take over unasked | 270; 310; both 110 | both: up to 100 needless moves in 60 calls | no |
| keep the standby at the next site | | `edge-crash` 100/94 → 2/0 | no |
| [pings every 40 ms](../../experiments/finding-a-browsers-dark-site-sooner.md) | | broke promise 1 in two pinned worlds | no |

On real processes at the peak, the first two brought the median gap from 517 and 532 ms to 178 and 167. In 120 seeds of the sweep they broke promise 1 four times against two, and three of those worlds had congested links.

## The design

[The manual](../../history/takeovers-in-full.md#a-dark-site) has the rules. Each answers a way in which a quick verdict goes wrong.

| danger | answer |
|---|---|
| Probing costs bytes for each lane and relay | One relay watches, and probes one trunk. The others are probed only in doubt |
| Only the link has failed. The emulated party's echo then fails too, but a real party has its own way to the next site | A ping goes round the link, and so does its answer. An answer on the best path would be lost until the far site has found the cut itself |
| The watcher is cut off, which it learns only after 190 ms. In a story, a relay that had been removed took a healthy site's party | Another neighbour must have answered since the doubt began. Siblings also check a verdict against their own trunks |
| A lone relay stalls | Its site gets 140 ms |
| A long link makes each probe slow | The first version waited for the trunk's verdict, and made a lone relay's failover to a site 260 ms away slower than the pings had: 900 ms. The echo takes as long as a ping, so up to two pings are spared |
| The watcher is of `6a4c57e6` | It does not answer, and each relay watches by itself |

## The detector was half of it

In the dark hub, Amsterdam is full by processor with 540 calls, and three neighbours take them. With computing free, the detector alone gave a median gap of 139 ms. With real costs it did not:

| each row adds to the last | median gap, ms | usable: WebRTC, library |
|---|---|---|
| before | 511 | 12%, 100% |
| the detector | 234 | 19%, 79% |
| the takeover's work is cut | 178 | |
| a verdict without waiting for the trunks, if the ping round the link is overdue; no acknowledgement to a standby | 168 | 87%, 94% |

Media reached the new edge after 130 ms, and left it after 210. We suspected the margins on ages, which did drop 1,214 packets as late. But the causes were work that made more work:

- **A new lease covers nothing,** so each packet went to the standby and back, through two backlogs. A site's failure now counts as a sibling's does for [catching up](../admission/catching-up-after-a-takeover.md): waivers are asked for at once, and leads wait.
- **Two parties that had fled to one relay searched for each other** at three rendezvous points and seven edges, with about 30 signals for each call. The edge now first tells itself.
- **A late echo delays the takeover,** to give the edge time to answer. The echo's wait in the successor's own backlog counted too, and cost up to 45 ms more. It is now dated by its arrival. In the pinned hub, the longest gap of six seeds fell from 411 to 383 ms.

**The library's video calls got worse,** from 100% usable to three in four. They used to have the neighbours to themselves for the first 400 ms, and now replay their video into the same burst.
[Changes that mend most of this](../../bugs/failover/bug-a-full-sites-outage-is-heard.md) were built, but are not in.

With busy neighbours spared and echoes dated by their arrival, its own seed and five fresh ones kept 92 to 95% of the WebRTC calls usable, and 90 to 95% of the library's. The median gap was about 162 ms. Before those two changes, three fresh seeds kept only 86 to 89% of the library's. With 50 calls on real processes, on a busy machine, it was 153 ms, and the longest 192.

## What it costs

These include [the moves between sites](../clients/moving-a-browser-between-sites.md).

| | before | after |
|---|---|---|
| the dark hub: calls admitted | 607 | 603 |
| twenty sites with WebRTC and no fault: bytes between sites, for each byte of payload | 1.796 | 1.802 |
| usable on radio links, 8 paired seeds: `one-way-cut`, `cut`, `site-outage`, `half-deep-queue`, % | 78.1, 98.3, 6.1, 97.9 | 79.0, 98.8, 5.9, 98.4 |

The last row's differences are within chance. Those worlds admitted as many calls, and sent 0.3 to 1.1% more bytes. So a dark site is still heard on a radio link.

## What is left

The watcher decides only that another site has failed. A sibling, a caller and a link still have detectors of their own.
