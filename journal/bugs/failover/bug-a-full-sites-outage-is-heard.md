# At the peak, nearly all callers of a site that goes dark hear a gap

Status: open

**Found by** the benchmark at peak load.

**How it shows.** In `bench peak`, `sites-dark` and `sites-restart` keep [under 10% of the calls hit](../../experiments/peak-load-at-0-2-0.md) usable, with longest gaps of 290 to 640 ms. The promises hold, and the neighbour's calls are unharmed. The rows' aims did not count those calls, and now do.

It is no regression from a release: [`61ee3f41`](../../experiments/61ee3f41-at-peak-load.md) kept none, with gaps of 1.5 to 2.5 s. Of the versions since, [`833176ed`](../../experiments/peak-load-with-the-flow-table.md) kept up to 11%, and only [`87235146`](../../experiments/peak-load-with-bids-at-once.md) kept 8 to 100%. Each ran on another machine.

**Tried.** The suspect was [putting own calls before guests](../../decisions/admission/own-calls-before-guests.md). Each part of that was switched off in the simulator's `sites-dark`, at a scale of 0.15 and with one seed:

| switched off | usable, of 137 calls hit | median gap, ms | longest |
|---|---|---|---|
| nothing | 2 | 256 | 296 |
| bundling of copies; a standby's early word of its overload; the later suspension of guests | 2 each | 256 | 296 |
| the guests' queue, or all four | 2 | 247 | 297 |

So in the simulator that change costs 9 ms, and is not the cause. The versions have not been run in turn on real processes, which takes nine quiet cores.
Quicker failure detection once kept 28 to 43% of the guests usable, and is still to be tried on the sweeps.

A debug build of `2ac93eef` was run three times on nine cores that other work shared. `sites-dark` kept 2.3, 2.6 and 5.8% of the calls hit, with gaps of up to 404 ms.
`sites-restart` kept 0.2 and 21.8%, with gaps of 1,092 and 426 ms, and the first broke the fourth promise. Its third run was invalid. The relays of `61ee3f41` refuse the benchmark's `[[mailbox]]` table, so they were not run beside it.

**Test.** Expected to fail: `known_issue_the_callers_of_a_full_site_hear_its_outage` (simulator).
