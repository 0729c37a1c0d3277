# A witness for the edge

*Figures are from the simulator, at `de6200a` and working copies near it. This replaces parts of [when a caller changes edge](when-a-caller-changes-edge.md).*

**The problem.** A caller left its edge at the first silence. On a radio that is mostly its own stall, so it learned a wide margin, and was then slow when the edge
really died. In `last-mile.toml` 89% and 86% of the calls hit stayed usable, and `narrow-uplink.toml` had about 700 needless changes of edge.

**The choice.** A caller moves only on [a second opinion](../../history/paths-and-hops-in-full.md#whose-fault-is-it).

| how the standby learns of the edge's death | |
|---|---|
| from its ordinary probes of a sibling | The trunk between them was idle, so the verdict came after 95 and 103 ms. 89.8% stayed usable |
| when a caller asks it to look | Not built. By arithmetic the question takes 50 ms and a trip up the last mile, so it is no sooner |
| **by probing every 20 ms** | 98.2% on the same seed |

Over eight seeds, 95.0 to 99.2% of the calls that an edge's death or pause hit stayed usable, with 4 to 17 needless changes among 600 callers.
One seed was exactly at the scenario's bound.

**The probes' cost.** A relay sends up to 50 a second to each sibling that it watches and has no media for: 2,950 at a site of 60, by arithmetic. Callers on a flawless
last mile do not ask. The large simulations have only such callers, so their figures for probes leave this out.

**Callers beside their edge.** A busy host's jitter looks like a radio's, so nearly every caller asked, and the probes kept the host busy. Two real sites of 60 relays with 436 calls
sent 49,000 probes a second. A caller with no loss and an RTT under 5 ms now does not ask, since its own second opinion comes before the standby's report would.
That made it 20,000, in a shorter run. What remains is mostly the watches for WebRTC parties.
We also tried asking only once jitter has lasted 500 ms (`2728d95b`). It showed no gain with 265 relays, and in four seeds of `last-mile.toml` 96.5% of calls were usable against 97.2%, so it was taken out.

**A lossy edge looks like a policer.** The standby needs most of a second to measure loss with so few probes. But the edge knows within a few tenths,
since all its trunks turn lossy together. So it says so itself.

**Late hosts.** With relays held up for up to 50 ms ten times a second, 640 parties changed edge needlessly 4,801 times in 90 s. A second opinion made that 2,750.
Sitting out short silences after one needless move made it 899 at 110 ms, and 1,253 at 75 ms. On one-core machines 110 ms seemed to slow the move from a
dead edge, so it is 75. That was not measured again on those machines.

**What it costs.** A caller on a perfect last mile now waits one more round trip of that leg, and is slower to leave a lossy relay. In 400 worlds of the first sweep, 74.2% of
the calls that a single failure hit stayed usable, against 75.8% before. Nearly all of the difference was lossy relays: 75% against 81%.
Moving such callers at once on silence gained half a point, which is within chance, and was left out.
