# TURN callers at peak load

These are the first runs of `bench peak` with TURN callers on real processes: three of `2651a879`, two rows at once, on 32 EPYC cores. The machine waited 12 to 19 s for its host in each, and all were valid.
That is before `busy` counted the kernel's receiving. There is no earlier figure, since no rig had such callers.

| row | calls admitted | busiest lane, % | usable of those hit, % | of the others | longest gap, s |
|---|---|---|---|---|---|
| `link-cut-turn` | 997, 909, 875 | 90, 86, 84 | 41, 48, 52 | 93, 94, 99 | 0.09, 6.0, 5.9 |
| `gateway-crash-turn-video` | 1,159, 1,040, 1,006 | 100, 94, 91 | 0, 0, 0 | 22, 75, 86 | 12, 11, 13 |

**Both miss their aims, and every run broke promises 1 and 4.** In the simulator, at a quarter of the speed, the first row meets its aim and the second keeps 83 to 89%.

The lanes are 84 to 100% busy before the fault, so relays admit more TURN calls than they have time for. The two first guesses were the checks of refused calls, which now reserve nothing and so cross the overlay for as long as their clients try, and what the simulator charges for a TURN packet.
In the second row the crashed gateway is also some clients' own TURN server, which no call outlives.

## Afterwards

There were two causes. A lane [counted only a part of TURN's time](../decisions/speed/turn-on-the-lanes.md). And calls began at their users' second site, and [moved or stayed there](../decisions/clients/which-site-a-turn-call-uses.md). The simulator's charge was not at fault.
All runs are on the same kind of machine, two rows at once, and were valid. `busy` now also counts the kernel's receiving, whose share of the gain was not measured by itself.

| | row | calls admitted | busiest lane, % | usable of those hit, % | of the others | longest gap, s |
|---|---|---|---|---|---|---|
| on the lanes, with a head start by the order of checks | `link-cut-turn` | 1,229, 1,058 | 70, 72 | 95, 98 | 73, 93 | 6.0, 6.0 |
| | `gateway-crash-turn-video` | 637, 637 | 73, 76 | 99, 98 | 90, 87 | 2.1, 5.6 |
| with a head start by priority, and claims and refusals at all of a user's sites | `link-cut-turn` | 912, 952, 1,002 | 73, 71, 78 | 100, 99.8, 100 | 100, 100, 100 | 0.07, 6.0, 0.07 |
| | `gateway-crash-turn-video` | 675, 625, 724 | 72, 73, 74 | 100, 100, 100 | 100, 100, 100 | 0.10, 0.10, 0.10 |

Five of the last six runs met every aim. **In the sixth one call broke the first promise.** Both its parties were at Paris's server, so one's last mile crossed the link that was cut. Why ICE had not moved it home was not traced.

The second row admits a third fewer calls than at first. Those were calls for which the two ends had no time. In the simulator it admits 174 where ICE admits 178, and the first row 315 where ICE admits 320.
