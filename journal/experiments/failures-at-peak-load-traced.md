# Failures at peak load

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

All figures are from real processes of `bf85ed7c`, on ten cores of a shared machine whose host at times took 13% of them.
"Unchanged" is that program, or for a few runs a build that only adds logging. A fix's figure is from a relay with a switch for that fix, run in turn with it or beside it.
`at_peak.py CASE` makes each failure happen. Every case showed its bug (`stall` in 4 runs of 5), and passed with `--control`.

## What to do

Apply patches 1, 2, 3, 4, 5 and 7, about 70 lines. With them and 6 and 8, `link-cut-turn` kept 100% and every promise in 5 runs of 5. **Unchanged, it broke promise 1 in 7 of 8.**
Then mend [that finding](../bugs/webrtc/bug-a-call-swings-between-two-edges.md), which has no patch, and decide on slack ([that finding](../bugs/admission/bug-a-slow-core-spoils-most-calls.md)).

| patch | touches | what it gains alone |
|---|---|---|
| 1 checks go by post | `turn/overlay/pair/mod.rs` | loss 8 s after an overload: 5, 3, 9% → 0, 0, 0 |
| 2 more allocations | `turn/settings.rs` | calls silenced by a cut: 14, 13 → 0, 0 |
| 7 a backlog must stand | `cpu_overload/suspension.rs` | usable after five stalls: 75, 77, 79, 81, 99.8% → 100, 99.8, 100 |
| 4 one order of arrival | `lanes/lane.rs`, `spool.rs` | the same → 100, 100, 100. Median gaps of up to 186 ms → 148 |
| 5 TCP set-ups are no load | `turn/worker.rs`, `streams.rs` | admitted in a rush: 53, 84 → 183 |
| 3 descriptors ahead | `net/files.rs`; deletes the sidecar's copy | ends a stall of 18 to 30 ms at each doubling |
| 6 no challenges for own stall | `turn/lib.rs` | optional. About 1,900 challenges after a stall → about 100. No gain in calls was shown |
| 8 own wait counts once | `trunk/session` | optional. No clear gain: 50, 25, 9% against 16, 15, 36 |

With all eight, the tests of `relay`, `trunk` and `turn` pass, once patch 1 has changed a helper that took the first packet for the check.
**Three unit tests in `cpu_overload/tests.rs` fail,** since they expect suspension 60 ms sooner than patch 7 has it. The simulator's, the daemon's and the outside tests were not run. `two-crash-webrtc-video` kept 97.8 and 97.9% with all eight, against 99.3 and 98.2, so run that again.

- 1: [An overloaded TURN lane loses calls for good](../bugs/turn/bug-an-overload-outlasted-its-cause.md)
- 2: [The 6 s silences are the limit of 4,096 allocations](../bugs/turn/bug-the-limit-of-allocations-sent-calls-abroad.md)
- 3: [One stall suspends a quarter of the calls](../bugs/admission/bug-one-stall-suspended-a-quarter-of-the-calls.md)
- 4: [The collapse is a core that slows, and not the fault](../bugs/admission/bug-a-slow-core-spoils-most-calls.md)
- 5: [A WebRTC call swings between two edges](../bugs/webrtc/bug-a-call-swings-between-two-edges.md)
- 6: [A rush on TCP makes a site refuse nearly everything](../bugs/admission/bug-a-rush-on-tcp-made-a-site-refuse.md)

## All rows, unchanged

Percentages. A star is NOT AT PEAK, and proves nothing. Most were given `--calls`.

| row | calls | hit | others | gap, ms | broke |
|---|---|---|---|---|---|
| `link-cut-turn`, 7 runs | 904 to 1,281 | **56, 63,** 99 to 100 | 99 to 100 | **6 s in 6** | 1 in 6; 4 in 3 |
| `gateway-crash-turn-video`, 2 | 570, 605 | 100 | 100 | 114 | |
| `one-double-turn`, 2 | 568, 657 | **0, 0** | | **8,701** | 1, 4 |
| `one-double-turn-tcp` | 218 | **0** | 25 | 4,485 | 1, 4 |
| `one-double-webrtc`, 2 | 652, 789 | 47, **0** | | 5,121 | 1, 4 |
| `one-overload-turn` | 573 | 73 | | 3,169 | 1 |
| `one-overload-webrtc` | 634 | 59 | | 1,915 | 1 |
| `one-overload-turn-video`, 2 | 476, 525 | audio **75, 78** | | 4,513 | 1 |
| `one-theft-turn`, 2 | 535, 666 | 0, 0 | | **15,686** | 1, 4 |
| `two-theft-turn`, 2 | 449, 549 | 60, 65 | 88, 96 | 1,236 | 1, 4 |
| `two-theft-turn-floating` | 220 | 0 | 81 | 436 | 1, 4 |
| `lone-theft-webrtc`, 2 | 1,066, 1,155* | 0, 0 | | 5,434 | 1 |
| `one-hiccup-turn`, 5 | 571 to 663 | 87 to 93 | | 486 | |
| `lone-hiccup-turn` | 972 | 75 | 100 | 258 | |
| `two-hiccup-turn` | 265 | **87** | 100 | 202 | |
| `one-`, `two-hiccup-webrtc` | 766, 320 | 100 | 100 | 103 | |
| `two-surge-turn`, 2 | 320, 450 | | **94,** 100 | | 4 once |
| `two-surge-turn-tcp`, 4 | 177 to 208 | | 100 | | |
| `lone-pause-webrtc`, 2 | 1,083, 875* | 82, 100 | | 240 | |
| `two-pause-webrtc-video-floating`, 2 | 398, 555 | **96, 97** | 99.5, 100 | 168 | **4 in both** |
| `two-crash-turn-tcp-floating` | 227 | 0, a stated limit | 100 | 6,004 | 1 |
| `two-crash-webrtc-video`, 2 | 572, 582 | 98.2, 99.3 | 100 | 141 | |
| `neighbour-dark`, 2 | 995, 1,072 | 100 | 100 | 190 | |

These kept 100% and every promise, in one run each: `two-crash`, `two-surge-webrtc` (also `-video`), `two-surge-turn-video-floating`, `lanes-surge-turn`, `two-isolate-turn-floating`, `two-isolate-video-placed`, `two-double-webrtc`, `two-overload-webrtc-video`, `two-pause-webrtc` (also `-floating`), `two-crash-webrtc-floating`, `neighbour-restart-webrtc`, `link-cut-webrtc`, `link-cut-turn-tcp`, `gateway-pause-turn`, `gateway-theft-webrtc`, `gateway-isolate-webrtc-video` and `three-isolate-webrtc-floating`*.

Under `theft`, a starved lane goes on admitting calls, which breaks promise 4. Both `-pause-webrtc…-floating` rows miss `clean`: packets are lost when the addresses go home, 10 s after the pause. With video that broke promise 4 once.

## Tried, with no gain

- Dropping TURN's video unread, as ICE does: 74 and 83% kept audio at 1.3 times the work, against 75 and 78.
- Counting a late wake-up as no sleep in `busy`: a starved lane admitted as many calls.
- Ignoring a backlog that has more than doubled in one sample, in place of patch 7: 78% in `stall`.

Not tried: worlds of over ten cores, AF_XDP, real browsers. The client is the lab's model of Chromium, so findings 1 and 2 rest on its timers.
