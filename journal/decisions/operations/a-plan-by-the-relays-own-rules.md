# A plan by the relays' own rules

**The problem.** An operator could not ask what fits in their own directory. The sizing page had rules of thumb, and the simulator takes only scenarios.

| option | verdict |
|---|---|
| a linear programme, as in `scripts/calls-fit` | It gives the best routing, which relays do not find. They are greedy, keep headroom, and reserve backups by shared risk |
| run the simulator on the directory | It is exact, but takes about a minute for a thousand calls, and is not in the packaged program |
| offer the calls to the relays' planner and ledgers, with no network | chosen. No rule of bandwidth is written twice, apart from the loop that tries the next route |

Calls are offered in about 4,000 bundles, and the row that is furthest behind goes next. A bundle that does not fit is halved.

## Beside the simulator

Each world was drawn at random, with five uneven rows of calls, and every second one had a shared risk and a price. The plan guessed its delays from positions. Nothing was tuned.
These tables held 1.5 times the load of the plan's first refusal:

| sites x relays | relay, link (Mbit/s) | offered | planned | admitted in the simulator |
|---|---|---|---|---|
| 3 x 2 | 1,000, 600 | 649 | 442 | 423 |
| 3 x 2 | 10,000, 150 | 258 | 192 | 192 |
| 5 x 6 | 1,000, 150 | 552 | 475 | 461 |
| 8 x 6 | 1,000, 600 | 1,595 | 1,127 | 1,185 |
| 5 x 3 | 400, 300 | 671 | 499 | 518 |
| 8 x 6 | 10,000, 600 | 4,841 | 3,626 | 3,545 |

**That was the third set of worlds, and the first two agreed less well.** They offered 3 to 30 times what fitted.

| worlds | planned, and admitted |
|---|---|
| with room for a few video calls | 37, 56; 36, 36; 41, 41; 36, 31; 248, 215; 66, 67 |
| ten times as wide | 1,268, 1,152; 520, 534; 344, 454; 386, 432; 111, 126; 350, 377 |

One video call is worth twenty audio calls, so the count depends on which kind gets the last of a link. In a surge audio probably wins, since requests hold parts of their routes while they wait. That was not traced.

## Time

Three million calls between all pairs of 140 sites of 60 took 55 core-seconds in a development build. Most of that recomputes the gateways' limits. A table of five rows takes a moment.

## What it leaves out

- Processor time, unless the directory has `packets_per_s`. Relays measure theirs, and it is often the real limit.
- Loss, which lowers what a link admits, and any `[policy]` that changes routes.
- The room that a dark site's callers need elsewhere. Relays reserve none for that.
