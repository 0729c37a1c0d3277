# What a false alarm costs

At `7a31842` a late peer earned a wider margin, because a false alarm set off replays. Real failures were then noticed late. The plan was to put
replays in traffic classes of their own, where they can hurt nobody, and stay quick. In the simulator that worked: `noisy-hosts` kept 100% usable.

On one-core machines it was worse than what it replaced: 6 to 61% of the calls hit stayed usable, against 86 to 100%. There were 10,000 silences
in 90 s instead of 345, and 900,000 replays instead of 49,000. **Priority protects bandwidth, and a late host is short of processor time.** Each copy made it later still.
`noisy-hosts` could not show that, since its relays compute for free. The same world with `core_share = 0.15` does.

| in that world, three seeds | calls usable |
|---|---|
| copies at the first suspicion | 79, 86, 33% |
| a margin that grows to 1, 1.25 or 1.5 times the lateness, as before (one seed) | 89, 81, 67% |
| a quick margin, and copies held for the length of recent false alarms, up to 30 ms (two seeds) | 87, 91% |
| the same, up to 45 ms | 95, 92, 93% |
| **the same, up to 70 ms** | **96, 90, 90%**, and 99 to 100% with `core_share = 0.25`, against 98% |

A wide margin also delays the one step that is free, which is to send new packets to a sibling. So that step stays quick, and only the copies wait.

The first version learned from every silence that ended, and replayed everything when the wait was over. It cost a point of the main number in the first sweep (85.9 to 84.8% on 1,500 seeds),
and two pinned worlds. Now it learns only from answers that were late and not lost, and replays the last 35 ms first. That costs 0.2 of a point in each sweep.

Callers made the other half of the storm, by moving between equally late siblings. The standby's second opinion is what cures that.
