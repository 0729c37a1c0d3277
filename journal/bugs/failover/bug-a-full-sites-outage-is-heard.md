# At the peak, nearly all callers of a site that goes dark hear a gap

Status: partly mended. The routing is; a fallback relay can still be too busy, and WebRTC parties hear a dark site for other reasons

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

**Cause.** It was no overload, as we had guessed, but routing. Every call hit in `sites-dark` has both parties at the dark site. Both turn to the same fallback relay,
which sent their audio back to the dead edge, since each ticket places the other party there. With the other party elsewhere, the same program kept 100% in the simulator.
The fault table had almost no calls within one site, so it never showed this. These are median ms after the death, simulated at the peak, with last miles and a next site of 10 ms:

| the edge is silent | the first copy leaves for the fallback | it arrives, and goes to the dead edge | the caller moves | it is attached | the gap |
|---|---|---|---|---|---|
| 63 | 70 | 88 | 97 | 147, and the last at 272 | 252 |

**Fix** (`Pass::meeting`). If both parties have the home that this one has left, the relay delivers to the other party's session at itself, until an edge answers. With no such session the packet goes home as before. No message changes.

| a trial of it: usable of those hit, % (longest gap, ms) | before | after |
|---|---|---|
| `sites-dark`, real processes, 2,300 to 3,000 calls | 4, 4 (292, 388) | 100, 100, 100 (191, 181, 176) |
| `sites-restart`, real | 2 (302) | 100, 100 (195, 175) |
| `neighbour-dark`, real, just under the peak | 51 (257) | 100, 79 (193, 239) |
| `neighbour-dark`; `sites-dark-video`, simulated | 23; 59 | 86; 81 |
| light load, radio last miles, simulated | 0 (316) | 98 (223) |
| 600 seeds of the two sweeps: usable; seeds that failed | 82.0; 9 | 83.3; 5 |

It costs no admitted calls or bytes in the simulator. On another machine the trial kept 99 to 100% in five runs of six, and 49% in the other.

These are five runs of `bench peak --parallel` for each program, in turn, on 32 EPYC cores. The fix is `a5853219`.

| usable of those hit, % | `6a4c57e6` | with the fix | median calls admitted |
|---|---|---|---|
| `sites-dark` | 1.8, 0.5, 0.6, 0.6, 0.5 | 100, 99.7, 100, 100, 99.8 | 1,882; 1,870 |
| `sites-restart` | 0.6, 0, 0.3, 0.4, 1.1 | 24.1, 47.9, 100, 100, 100 | 2,002; 1,892 |
| `neighbour-dark` | 89.2, 40.8, 4.3, 0, 0 | 0.4, 0, 26.6, 69.8, 62.7 | 1,396; 1,408 |

In the first run with the fix the machine's cores waited 83 s for their host, against under 1 s in the other four. Its `sites-restart` broke promise 4, as did one run of `6a4c57e6`.
The 47.9% was not traced. It is about half, so one of the two fallback relays may have fallen behind. `neighbour-dark` gained nothing: its one relay is 70% busy before it takes as many calls again.

| also tried, in the simulator | gains | costs |
|---|---|---|
| always copy audio to the fallback | gap 110 → 30 ms | admits 226 calls for 438; bytes 3.9 → 8.4 |
| keep the standby at the next site | gap at the peak 252 → 163 | an edge's crash leaves 92% of the library's calls usable, and 2% of WebRTC's |
| copy first, and attach later | needless moves 13 → 0 | no shorter gap |
| the far gateway replays to the fallback | 20 to 40 ms, between two sites | repeated packets in 1 run of 14 |

**The neighbour's time.** Two parties that had fled to one relay [searched for each other](../../decisions/failover/one-watcher-for-each-site.md#the-detector-was-half-of-it), which was much of a takeover's work. And a guest whose video did not fit was turned away, audio and all.
It now needs room only for the minimum, and gets the rest when there is time. In the simulator at a scale of 0.25, with one seed and as many calls admitted:

| | usable of those hit, % | longest gap, ms |
|---|---|---|
| `neighbour-dark` | 86 → 100 | 227 → 187 |
| `neighbour-dark-video` | 44 → 65 | 6,022 → 1,249 |

The first row has no video, so its gain is the search's alone. The neighbour's own calls all stay usable.

These are three runs of `b28e3c43` on 32 EPYC cores, with no other program in turn. `sites-restart` was only simulated, once: 100% stayed usable, and 91% with WebRTC.

| | calls | usable of those hit, % | longest gap, ms |
|---|---|---|---|
| `sites-dark` | 1,525 to 1,788 | 100, 100, 100 | 185, 174, 175 |
| `neighbour-dark` | 1,222 to 1,374 | 100, 100, 100 | 182, 163, 197 |
| `sites-dark-webrtc` | 1,137 to 1,222 | 100, 100, 100 | 154, 168, 154 |
| `neighbour-dark-webrtc` | 1,176 to 1,340 | **0, 0, 0** | **1,985**, 915, 608 |

The neighbour's own calls stayed usable in all. In the last row it is 70% busy, and takes as many calls again, which can't bundle their audio. Its first run broke promise 1.

**A third change was too wide.** "Let a full neighbour take a dark site's callers sooner, and spare one that has no time" also stopped sending mere acknowledgements to any party's standby.
`relays_keep_the_time_to_take_over_from_a_sibling_and_refuse_the_rest` then admitted 63 calls on its third seed, where it needs 65, and all three were taken out for a while.
Over 14 seeds it admitted 63 to 82, with a mean of 73.9, against 68 to 78 and 72.7. That world has no guest. Only the rule for acknowledgements acted in it, by changing the timing of every call's set-up.
The rule now holds only for guests and for WebRTC parties, whose takeovers it was made for.

**A lone neighbour's WebRTC calls** are now [kept time for](../../decisions/admission/time-for-a-lone-neighbour.md), at the cost of nearly half of the calls that such a relay admits.
[The latest runs](../../experiments/dark-sites-and-the-fault-table-at-0-3-0.md) have all six rows. `sites-restart` kept 100% in all three, and `neighbour-dark` only 37 to 97%.

**Test.** `the_callers_of_a_full_site_do_not_hear_its_outage` (simulator).
