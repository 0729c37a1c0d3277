# A lane's own calls before its guests, and more slack at a lone relay

**The problem.** `neighbour-dark` [kept 62% and 3%](../../experiments/the-hardest-rows-beside-the-release.md) of the neighbour's own calls in two runs of six, and loss never ended.
`lone-pause` kept about none of its calls, and `lone-theft` broke promise 1.

**How the causes were found.** Each relay's `/v1/status` was read every 50 ms, and `perf` covered the takeover. Its profile is flat.
The simulator had never shown these failures, since its cores keep their speed. It shows them once the neighbour loses a fifth or a third of its core just before the fault.

## The causes

1. **Lone relays had too little slack.** In one timeline the same 1,050 callers took 82% of a core, and a second later 44%. A third more were admitted before the core slowed again.
   So a limit of 74% meant up to 93% at the fault. The benchmark's `busy` also counts the handshakes of refused callers.
2. **Own calls queued behind the takeover.** 1,400 guests come within one packet's time, and are 150 ms of work or more. Own calls then had a gap of 230 ms, or packets older than 300 ms, with none lost.
3. **The lasting loss was not a collapse, but guests that had been turned away.** Above 82% busy not all fit. Turning one away closes its session, so it needs a handshake to return.
   An overloaded lane answers one hello in 6 ms, and the dark site's new callers queue there too. In one run 55,000 hellos were dropped, and about 50 guests a second came back.
4. **Replays were not bundled.** Only a packet's first copy waited for a bundle. And an edge bundles only once it has told its caller, in an acknowledgement, which a standby has no reason to send.
5. **All guests were suspended at a backlog of 130 ms,** which would often have gone by itself. In `lone-pause` every call has a guest.
6. **A suspended caller took up to a second to move.** Nothing woke its choice of edge, which runs once a second while all seems well. That broke promise 1 in `lone-theft`.
7. **The suspended share was a share of those who were left.** As suspended callers moved away, others took their places, and moved too.

## Each change by itself

Real processes on 32 AMD EPYC cores, four rows at a time, in shuffled order, with seeds 21 to 23. One build had a switch for each change. `--calls` was 2,200 and 1,600.

| | `neighbour-dark`: calls, median | own calls usable, % | longest gap, ms | `lone-pause`: calls | usable, % |
|---|---|---|---|---|---|
| before | 1,572 | 73, 99.7, 0 | 722, 5,659, 5,599 | 1,336 | 0, 38, 49 |
| replays bundled (4) | 1,529 | 43, 100, 0 | 5,671, 674, 5,620 | 1,408 | 1, 0, 1 |
| that, a queue for guests (2), and suspending them from 220 ms (5) | 1,539 | 100, 100, 99.7 | 408, 5,999, 5,559 | 1,423 | 72, 54, 80 |
| a limit of 62% alone (1) | 1,261 | 100, 100, 100 | 452, 271, 712 | 1,111 | 29, 48, 44 |
| that, and replays bundled | 1,281 | 100, 100, 100 | 244, 268, 252 | 1,111 | 95, 87, 57 |
| all | 1,236 | 100, 100, 100 | 315, 543, 329 | 1,154 | 57, 84, 85 |

So slack does most, and costs a lone relay a fifth of its audio calls. The queue is for when the slack has gone.
The slack counts only library callers' audio calls, since a takeover costs by the caller, and the rows with video or WebRTC admitted only 0.83 of the release's calls already.

The rest are from the simulator at a scale of 0.15, with one or two seeds each.

| change | measure | without it | with it |
|---|---|---|---|
| the queue; the neighbour has 55% of its core | own calls usable | 1% | 100% |
| it leaves out guests whose other party is at home here | `lone-pause`, usable, at the old limit | 11% | 97% |
| a suspended caller chooses its edge at once (6) | `lone-theft`, longest gap | 1,130 ms | 410 ms |
| it is told at once, and not when its datagram is read | the same | 200, 519 ms | 175, 320 ms |
| the number kept stays as callers leave (7) | `lone-theft`, usable | 30, 34% | 39, 56% |
| a backlog that only guests wait in suspends only guests | `neighbour-dark-webrtc`, own calls usable | 43, 54% | 100, 100% |

The last mends a fault of the queue itself: the guests' wait grows faster than one queue's would, and 78% of all calls were suspended for it. Before the queue that row kept 91%.

`one-overload-video` once broke promise 4, by calls that were admitted while the lane was starved. A lane that waits for its core seems to sleep, so a reading that is taken in an overload now never lowers the load.
That cause is inferred, and the gain was not measured alone.

## Beside the release

Three runs in turn with `61ee3f41`, seeds 31 to 33, four rows at a time. The lone relays' limit was then 66%. Since that admitted 0.88 to 0.99 of the release's calls, it was put back to the 62% above.

| row | calls, median | `61ee3f41` | usable, % | longest gap, ms | promises broken |
|---|---|---|---|---|---|
| `neighbour-dark` | 1,393 | 1,531 | own: 100, 100, 100 | 334, 240, 701 | none |
| `gateway-crash` | 1,254 | 1,433 (invalid runs) | 100, 100, 100 | 73, 78, 72 | none |
| `lone-hiccup` | 1,246 | 1,259 | 66, 99.9, 98 | 250, 283, 208 | none |
| `one-overload-video` | 568 | 607 | 100, 100, 100 | 122, 105, 159 | none |
| `lone-pause` | 1,212 | | **91, 0, 0** | 218, 314, 351 | none |
| `lone-theft` | 1,178 | | 72, 98, 54 | 655, 435, 508 | none |
| `one-double` | 799 | | 46, 38, 44 | 565, 1,383, 2,180 | **1, twice** |
| `neighbour-dark-webrtc` | 1,167 | | own: 100, 100, 100 | 1,388, 2,736, 4,861 | **1, each time** |
| on AF_XDP: `two-crash` | 1,119 | | **90, 57, 92** | 233, 253, 233 | none |
| `two-crash-video` | 570 | | 100, 99.1, 100 | 169, 210, 176 | none |
| `two-crash-webrtc` | 785 | | 100, 100, 100 | 113, 123, 137 | none |
| `two-hiccup` | 1,034 | | 100, 100, 100 | 158, 128, 175 | none |

The release kept no call usable in any of its four rows.

With the limit of 62%, the debug build ran on seven cores of a busy machine, and the simulator at a scale of 0.25:

| usable, % | real | simulated | simulated, before |
|---|---|---|---|
| `lone-pause` | 100, 95, 86 | 100 | 93 |
| `lone-theft` | 44, 62 | 100 | 31 |
| `neighbour-dark`, own calls | 100, 100 | 100 | 100 |

No promise broke in these. One thing got worse: in the simulator's `sites-restart` the guests' median gap rose from 253 to 274 ms, probably because copies now wait for bundles.

`sim-full-site.toml` keeps all its 4,488 calls usable, with gaps of 140 ms at most. `sim-full-site-loses-ten.toml` drops none, and its longest audio gap is 192 ms.

## What failed

| tried | result |
|---|---|
| the median of eight seconds' readings, against a core's quick second | 7% fewer calls even on a steady simulated core |
| guests up to 100% busy, and not 90 | own calls with video: 84% usable, and not 100 |
| taking guests while own calls are shed | own calls: 79%, and not 91, at 47% of a core |
| bundling for as long as the load needs it, and not 300 ms at a time | no clear gain, simulated or real |
| counting a guest from its first copy of audio; ranking guests every 20 ms | no gain |
| the queue from a wait of 60 ms, and not 90 | longer gaps for guests, and 93 to 95% of own calls with video |

One more trial gained, and was not taken up. A caller with no loss sent its witness one probe and not four, and moved without an answer at up to 3 ms of jitter.
`neighbour-dark` then kept 28 to 43% of the *guests* usable, against 0 to 12%. It changes failure detection for every caller, and the sweeps were not run on it.

## What is left

- **A lone relay's pause is often heard.** Its callers need about 100 ms to reach the other site, and a bundle up to 60 more. That leaves 40 ms for the backlog. If that reaches 220 ms, all guests are suspended for a moment.
- **A relay with nowhere to send its callers can break promise 1 at twice its work.** Bundling saves about 45%, where 50% are needed, so its calls fit only just, if at all.
  In one timeline they did, but callers heard of the overload after 130 ms, and 62% were suspended for 300 ms by the growth from before they bundled.
- **A full lane has time for few of a dark neighbour's WebRTC calls.** They can't bundle.
- A guest that has been turned away still returns slowly (3). With audio alone that now takes a core that has slowed by a quarter.
- **`two-crash` on AF_XDP had gaps of just over 200 ms.** It was not traced. About 1.6 times the limit was offered. In single runs on busy cores it kept 93% without these changes and 100% with the first of them, and sockets did the same.
- **WebRTC video at an edge's crash** still [loses a key frame](bundling-under-overload.md#what-is-left) in 1.75% of calls. For 1% the party must lose under 40 ms, of which 20 are its round trip, and its standby probes the edge only every 20.
  In the simulator, margins of 10 and 5 ms kept the same 98.4% as 25.
- **A pause of 70 ms at one sibling, and then the other's death,** leaves no call usable, with gaps of 330 to 460 ms in the simulator. The pause sends its callers to the other, which says that it is overloaded, and so is given 200 ms more.
  Patience of only twice its measured backlog still left gaps of 230 ms, so that was not kept. Promise 1 holds.
- TURN's threads still shed nothing themselves, and a starved lane keeps few WebRTC calls: 43% at twice the work, in the simulator.
