# A detour, or audio on both paths

**The problem.** When a link is cut, the ingress edge hears of it a few hundred milliseconds later. Something
must carry the call until then. The design offered two ways: the link's gateway sends frames round it, or
audio, a tenth of the bytes, always takes the backup too.

**The yardstick** is `scenarios/many-failures.toml` (which then had Pune for Bangalore): 20 sites on six continents, uneven traffic, and 18 failures,
on measured round trips. Simulated at `e03f685`, on three seeds not used before:

    scripts/compare-policies scenarios/many-failures.toml --world WORLD "" protection=detour protection=dual-audio

| policy | usable when a link fails | when a relay fails | longest gap, ms | audio gap p99 | loss | wire ratio |
|---|---|---|---|---|---|---|
| `protection=detour` | 94.6% | 98.7% | 349 | 313 | 0.013% | **1.22** |
| `protection=dual-audio` | 81.8% | 96.2% | 796 | **125** | 0.104% | 1.41 |
| `protection=mixed`, the default | **99.2%** | **100%** | **301** | 168 | **0.006%** | 1.33 |
| no overlay: `steering=direct repair=off` | 0% | 26.2% | 1,041 | 1,022 | 0.427% | 1.24 |

The shares are over all seeds, and the other figures are the worst seed's. The cuts last one second, which is
all that limits the last row's gap.

**Each fails where the other works.** Audio on both paths never hears a cut, but does nothing for video, and a
video call is judged on both streams. A detour carries everything, but only after the hop's round trip, the
time to detect, and its own extra delay.

**The choice is both, where each pays.** Gateways always make detours. An edge doubles a leg's audio only if its
longest hop's round trip plus its backup's extra delay is over 130 ms, which is when a detour would be heard.
The copies are *spare*: nothing is reserved for them, and a full link drops them first.

**A wrong guess.** The first rule looked only at the hop's length. In `far-flung.toml`, a one-way cut of the short
hop from Singapore to Pune then left audio silent for 276 ms, because the only way round was by another
continent. With the backup's extra delay counted, it was 176 ms, and 82% of the calls hit stayed usable instead of 56%.

**What is left** is video on those same routes. Doubling it would cure that, but video is nine tenths of the bytes,
and the backup's room is shared, so it isn't ours to fill. Sending one video frame in four by the backup would
keep the *gap* short at no cost in bytes, but no decoder could use those frames: it would improve the number and
not the call, so we did not build it.

**Not knowing what failed.** A silent far gateway may be dead, or the link may be cut, and asking takes a round
trip that the call does not have. So for that round trip the gateway sends each frame both to a sibling and
round the link, and stops whichever proves needless. The receiver drops the duplicates.

The "no overlay" row charges relay faults with the losses of the same run's cuts. [A fair comparison](../testing/a-stricter-judge.md#no-overlay) came later.

`6a4c57e6` is the last release with that script, and with `dual-audio`, `steering` and `repair`. [`meshline sim compare`](../testing/judging-a-change-by-rates.md) has replaced the script.
