# Short hops against stretch

**The problem.** A hop repairs a cut in about its own round trip, so a path of short hops survives what the quickest
path may not. But it is slower all the time, for the sake of a failure that is rare.

The second step has since become a slope, and links have [a price](bytes-between-sites.md).

**The rule.** A link costs its delay, plus a penalty that rises in two steps: from 58 to 72 ms one way, where a one-way
cut becomes audible, and half as much again from 100 to 125 ms, where a two-way cut does. `long_hop_cost_ms` is the
first step's height. `scenarios/many-failures.toml` on measured round trips, three seeds, simulated at `e03f685`:

| `long_hop_cost_ms` | usable when a link fails | when a relay fails | stretch p50 / p99, ms | wire ratio |
|---|---|---|---|---|
| 0 | 97.1% | 99.5% | 1.0 / 33.7 | 1.49 |
| 10 | 97.9% | 100% | 1.3 / 22.6 | 1.37 |
| **20**, the default | **99.2%** | 100% | 1.8 / 23.1 | **1.33** |
| 40 | 98.8% | 99.5% | 3.1 / 45.7 | 1.34 |

**The choice is 20 ms.** It is the best on the main number, and the last that keeps p99 stretch under 30 ms. The gap to its
neighbours is a point or so, on three seeds, so the choice between 10 and 40 rests more on stretch than on that.

**Surprises.** We expected the penalty to decide the main number, as it does in the design's estimate (60% against 97%).
It moves it by two points, because braiding and doubled audio cover most of what long hops used to lose. Its larger
effect is on bytes: short hops need no doubled audio and no parity, so the wire ratio *falls*.

**A wrong guess.** The first penalty had one step. Two hops of 65 and 95 ms then cost more than one of 150 ms, so São Paulo
to Pune went direct, and a plain cut of it left video silent for 230 ms: 83% of the calls hit stayed usable. With the
second step they go by London, and the busiest link's cut in `far-flung.toml` left all of them usable.

**Detection time**, on the same yardstick: a margin of 12, 25 and 50 ms kept 99.0%, 99.2% and 98.3% usable when a link
failed. Nothing is gained under 25. See [detection time against false alarms](detection-time-against-false-alarms.md).
