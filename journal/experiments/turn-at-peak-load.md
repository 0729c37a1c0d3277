# TURN callers at peak load

These are the first runs of `bench peak` with TURN callers on real processes: three of `2651a879`, two rows at once, on 32 EPYC cores. The machine waited 12 to 19 s for its host in each, and all were valid.
That is before `busy` counted the kernel's receiving. There is no earlier figure, since no rig had such callers.

| row | calls admitted | busiest lane, % | usable of those hit, % | of the others | longest gap, s |
|---|---|---|---|---|---|
| `link-cut-turn` | 997, 909, 875 | 90, 86, 84 | 41, 48, 52 | 93, 94, 99 | 0.09, 6.0, 5.9 |
| `gateway-crash-turn-video` | 1,159, 1,040, 1,006 | 100, 94, 91 | 0, 0, 0 | 22, 75, 86 | 12, 11, 13 |

**Both miss their aims, and every run broke promises 1 and 4.** In the simulator, at a quarter of the speed, the first row meets its aim and the second keeps 83 to 89%.

It was not traced. The lanes are 84 to 100% busy before the fault, so relays admit more TURN calls than they have time for. Two things to look at first:
the checks of refused calls, which now reserve nothing and so cross the overlay for as long as their clients try, and what the simulator charges for a TURN packet.
In the second row the crashed gateway is also some clients' own TURN server, which no call outlives.
