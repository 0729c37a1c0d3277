# A relay that falls behind

Its second and third rules have since been replaced: see [overload makes less work](overload-makes-less-work.md).

**The problem.** On a machine that was short of cores, one failure could end every call. In the lab, `herd.toml` on eight shared cores was clean
until its link congested, and then lost 48% of all its packets: 7,547 trunks were found silent, and 2,400 callers changed edge 21,199 times.
The simulator could not show it, since its relays took no time.

## Making it repeatable

[`core_share`](../../../docs/test/scenarios.md) gives each relay a share of a core, on which it reads its socket as the daemon does. *Choppy* below means stalls besides:
of each relay for up to 30 ms in every 100 and up to 70 ms every 2 s, and of each site's network for up to 30 ms each second. The *short* scenarios are the
shared ones with their faults closer together. Tuning was done on seeds 1 to 4, with a third of the calls, the link rates and the share.

## What fed the storm

1. **A relay that was behind really was silent.** It read up to 2,048 datagrams before it answered any. That is a few milliseconds on a core of its own, and the logs
   showed turns of 115 ms on a quarter of one. Each brought replays, and callers from one edge to the next. It now reads for 5 ms (`relay::MAX_READ_TIME`).
2. **Nothing gave way.** The socket's queue grew until answers were too old to count, and then every neighbour repaired at once. Now a relay whose input has waited
   130 ms, and ever longer, drops replayed video and then video by lot, until the wait is 70 ms (`relay/switch/overwork.rs`).
3. **Hurry that could not help.** While answers come 90 ms late from a machine that says that it is behind, no failure can go unheard. The margin is then 250 ms.
4. **Handshakes** were paced to half of a *whole* core. A machine that is behind answers one in 6 ms.
5. **A late gateway lost its turns on the link for good**, so a line on a full link never cleared: in a choppy `surge`, half of the packets took over 200 ms for 7 s after a
   cut. It may now make up 30 ms. Making up 60 was no better.
6. **The lab's network** had one thread on a machine of under 16 cores, and a failure trebles what it carries. It now has up to four.

Short choppy `herd` at a third of the size, with what comes to 40% of a core, seed 1:

| with 1, and | usable | lost | longest gap, ms | notices of "down" | callers moved |
|---|---|---|---|---|---|
| nothing more | 6% | 57% | 15,329 | 563 | 5,681 |
| a margin of 130 ms everywhere | 16% | 9.6% | 2,707 | 40 | 937 |
| 5, and an early form of 3 | 10% | 31% | 6,579 | 112 | 2,971 |
| 5, and an early form of 2 | 48% | 7.4% | 1,558 | 2 | 406 |
| 5, and both | 43% | 3.5% | 713 | 2 | 286 |

## What failed

- **Widening the margin whenever a peer had been behind for 120 ms.** Stalls that follow each other look the same, and a real cut then took 440 ms.
- **Narrower margins after stalls,** to find real failures sooner. `surge` and `single-failures` gained nothing, and `herd` fell from 89 to 99% usable to 62 to 76%.
- **Telling callers to stop their video,** which would also save reading it. An edge looks at a leg once a second, which is too seldom: no clear gain on nine runs.

## Before and after

Before is `e64d55a`. After is `08ac2f5`, which has other changes too.

| in the simulator | seeds | usable before | after |
|---|---|---|---|
| an edge of three dies, at 8% of a core (`sim/tests/starved`; at `b0382ee`) | 1 to 3 | 0 to 1% | 100% (79% on one of three more seeds) |
| the same at 7% | 1 to 3 | 0% | 69 to 83%, with all audio calls (0% on two of three more) |
| the same at 6% | 1 to 3 | 0% | **0%** |
| short choppy `herd`, 50% of a core | 11, 12 | 94, 86% | 99, 94% |
| short choppy `single-failures`, 40% | 11, 12 | 74, 52% | **61**, 84% |
| short choppy `herd`, 17%: three times too little | 11 to 13 | 5 to 17%, with 36 to 62% lost | **1 to 3%, with 82 to 85% lost** |

With the [noisy stalls](pacing-onto-a-link.md) and seeds 21 to 25, the whole scenarios met their `[expect]` in 7 runs of 15, where `b9363f4` had 4: `herd` once, the other two three
times each. The least usable shares were 94%, 95% (`surge`) and 92%. `herd` broke `admission` twice. No gap was over 300 ms, and most misses are a stall on top of a failure.

In the lab, on cores that others also used, at a load average of 30 to 76 on 32. The noise changed from run to run, so these say little. A star marks an invalid run.

| usable | cores | before | after |
|---|---|---|---|
| `surge` | 8 | 88, 100, 1% | **0**, 100, 100% |
| short `single-failures`, half size | 8 | 100, 8%* | 6%*, 100% |
| short `herd`, half size | 8 | 79*, 0*, 0%* | 99, 74*, 100% |
| short `herd`, a third, with too few switches | 4 | 0*, 0*, 0%* | 0*, 99*, 0*, 0*, 0*, 0%* |
| the same, with the switches as they are now | 4 | | 40*, 0*, 0%* |
| `single-failures` | 8 | | 91%* |
| `herd` | 8 | 0%*, with 48% lost | 0%*, with 11% lost |

In the `surge` that left nothing usable, relays got about an eighth of a core for 0.7 s. It was over a second later, but a call is judged by its worst moment.

## What is left

- Dropping a frame saves only the work of sending it. A relay that can't even read what comes still collapses, and at three times its capacity does worse than before.
- When it is the lab's network that falls behind, no relay is. All links then seem to fail, and the detours slow it further. Such a run is invalid.
