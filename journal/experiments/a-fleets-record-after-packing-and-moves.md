# A fleet's record under faults, after packed mail and moves between sites

A tester who wrote none of the changes after `a9bb70db` recorded what clients sent and got back while relays and stores failed, and held that record to [the promises](../../tests/outside/PROMISES.md).
**No acknowledged message was lost, and no packet came twice.** One packet seemed late, and one party was wrongly told that its state was old, as at `6a4c57e6`.

**This is not peak load.** Each run had 5 to 13 calls at once, on four cores of a busy machine. The load and its checker are not in the repository.

## The random loads

Three sites of two or three relays, a cell of three stores, and 8 to 25 ms between sites. Pages ran under Node, with a stand-in for their connection. A seed fixes the choices, but not the timing.
In *crowded* runs the cell packs at once, and most callees of missed calls come 25 to 50 s after the hang-up. Some are killed as they collect. In *misplaced* runs 20 to 40% of the parties are nearer to another site than their token says.

| program | seed | faults | also |
|---|---|---|---|
| with moves between sites | 91001 | one at a time | |
| with packing, before it was merged | 91002, 91004 | overlapping; an upgrade from `6a4c57e6` | crowded |
| with TURN's changes, before they were merged | 91003 | one at a time | misplaced, two lanes |
| all three merged | 91005, 91006 | two or three disks lost; overlapping | crowded; misplaced, two lanes |
| with the lanes' three stages too | 91008, 91009 | an upgrade; one at a time | crowded and misplaced; one file, misplaced |
| `46cde0e6` | 91012 to 91015 | an upgrade; overlapping, with TLS; one at a time; disks lost | crowded, misplaced, two lanes |

The twelve runs had 808 calls: 236 of pages, 212 of the library, 140 by ICE, 112 by TURN, 72 with the sidecar and 36 of pion. They met 217 faults of relays, links and the sidecar, and 105 of stores.

| promise | judged | broken |
|---|---|---|
| every acknowledged message arrives | 20,739 | 0 |
| messages come once in a run, in order and unchanged | 24,617 | 0 |
| `settled` is true | 1,111 | 0 |
| a packet comes once, unchanged, and to its own call | 902,260 | 0 |
| none is late (not judged for pages or pion) | 852,259 | 0 |
| media is back within 1 s of a single fault | 1,501 | 0 |
| SIGTERM and drains cause no gap of 200 ms | 660 | 0 |
| one fault refuses no new call | 1,173 | 0 |
| each call has one record | 469 | 0 |
| the latest state is not called old | 360 | **1** |

The checker noticed all 38 records that were doctored from run 91014. Four parties were refused for capacity amid overlapping faults, which was not traced.

## Other trials

| trial | result |
|---|---|
| Chromium, Firefox and pion by ICE, with the right home, the next site's and the third's. Their site is drained, and for Chromium goes dark | 15 calls, 6 of them at `46cde0e6`. All went on. Browsers report every 250 ms, and no report was empty. Chromium ended at its nearest site, and went back there after each fault. Firefox stayed where it began |
| `tests/stacks/floating`, one round of six faults, with Chromium, Firefox, pion and coturn's client | All went on, with none twice or late. The longest gap was 162 ms |
| Two proxies are removed under calls, from a cell with TLS. One store is down at the second, and comes back empty | At `46cde0e6` nothing was lost, and the cell was never in doubt. Each store's restart held acknowledgements up for up to 1.8 s. In an earlier run that store stayed down, and the others revoked the certificate only after 57 s |
| 18 stories of `check.py`, seed 91007, before the lanes' three stages | 16 passed. The other two are below |

## Every flag

| flag | cause |
|---|---|
| The latest state was called out of date (91015) | **A fault, also of `6a4c57e6`.** A party that has run before starts with a new state file while no relay answers, sends a message and is killed. With that file it then gets `StaleState`. The message was not acknowledged, and it may join without state. Both programs did so in a trial of just these steps. No test in the repository shows it |
| `paused_edges`: one packet of 167,122 took 410 ms | Probably the checker, which stalled for up to 411 ms in that run. That story's own steps were 370 ms late just then. Alone, with no stall and a later program, the oldest of 115,408 packets took 362 ms. Not proved |
| `stuck_threads` crashed | It looked for TURN's own thread, which is gone. It passes with a lane in its place |
| Two acknowledged messages seemed lost, in the first run with removals | The checker's mistake. Two runs of the sender were killed before they printed anything, and it gave their numbers to the wrong one's messages. All four that were acknowledged arrived |
| A store did not come back, in the same run | The rig had deleted its certificate with its disk |
| The cell was in doubt after two stores were killed (91002, 91006, 91013) | A proxy had restarted meanwhile, [as the manual says](../../docs/operate/mailbox.md#a-store-that-has-lost-mail). With none restarted, neither program was in doubt |
| Pages gave the error `unreachable` | The stand-in did not count its answers. With that mended, none did |
| Chromium took 6 s to connect | So it does with `6a4c57e6` on this rig, which has seven local addresses. That hides what the held first answer costs it. Firefox and pion had audio within 1.2 s |

## Not tried

Peak load, mass takeovers, floating addresses under random faults, the expiry of packed mail, going back to `6a4c57e6` with packed mail, wrong clocks, and whether records' verdicts are true.
Of the other suites, most of `check.py` and all of `findings/run` were not run.
