# Sweeps until `61ee3f41`

*Moved here from the manual at `61ee3f41`. Each figure names the commit that it is from.*

These are 5,000 fresh seeds of each from 73,000,000, before and after [the fixes for correctness](../history/changes-until-61ee3f41.md#mended). None broke promise 2 or 3.
The later judge is stricter, and audits ledgers after faults too, so the two columns don't count quite the same thing.

| seeds that failed, at `84367a9` → `6e28a7f` | first sweep | second sweep | second, with WebRTC |
|---|---|---|---|
| promise 1 | 3 → 16 | 50 → 34 | 690 → 525 |
| promise 4 | 16 → 49 | 59 → 75 | 424 → 376 |
| a ledger was overbooked | 0 → 4 | 1 → 3 | 1 → 3 |
| **all** | **19 → 69** | **107 → 110** | **1,008 → 771** |
| usable, of the calls hit | 82.9% after | 76.2 → 78.9% | 51.4 → 49.7% |

**More seeds of the first sweep fail than before.** 39 of the 69 show only a trickle of audio, harm outside a fault's window, or a ledger: the three things that the judge now looks at more closely.
The old code was not run under the new judge, so it is not known how much of the rise the fixes caused. For promise 1 [they caused most of it](../experiments/what-breaks-the-first-promise-in-the-sweeps.md), which has the seeds by cause and what has been mended since.

The first of those seeds were run again at `a9ef7d1`. None broke promise 2 or 3. The fixes since have made no difference that so few seeds can show:

| seeds that failed, at `6e28a7f` → `a9ef7d1` | first sweep, 500 seeds | second sweep, 1,000 | second, with WebRTC, 1,000 |
|---|---|---|---|
| promise 1 | 1 → 0 | 9 → 10 | 106 → 108 |
| promise 4 | 4 → 2 | 18 → 19 | 80 → 72 |
| a ledger was overbooked | 0 → 0 | 0 → 0 | 1 → 1 |
| **all** | **5 → 2** | **27 → 27** | **163 → 158** |
| usable, of the calls hit | 83.9 → 84.8% | 78.3 → 77.6% | 49.6 → 49.3% |

Fifteen seeds broke promise 1 that had kept it, and 13 kept it that had broken it. With five other seeds each, those fifteen worlds broke it 17 times of 75, and 13 times before those fixes.
Two were looked at, and showed known issues. The rest were not traced, nor were the 22 that broke promise 4 for the first time.

At `951f363` the same 1,000 seeds gave much the same. In the second sweep 28 failed: 10 broke promise 1, and 19 promise 4. With WebRTC 153 failed: 102 broke promise 1, 70 promise 4, and one overbooked a ledger.
Of 1,000 fresh seeds of `--severed` from 76,000,000, 17 failed: 10 broke promise 1, and 7 promise 4. None of these broke promise 2 or 3, and none was traced.

At `ac59df9`, on 10,002 fresh seeds of each from 8,000,000, none broke promise 2 or 3:

| seeds that failed, by their circumstances | first sweep | second sweep |
|---|---|---|
| promise 1: a congested link, mostly one with no way round | 0 | 93 |
| promise 1: a caller was away from its home site | 5 | 4 |
| promise 1: the only path left took 385 to 400 ms | 1 | 1 |
| promise 1: other | 5 | 22 |
| promise 4: admitted within 0.5 s of a fault's start | 13 | 44 |
| promise 4: admitted later in a fault that only degrades | 0 | 33 |
| promise 4: had to begin on a long way round a failure | 14 | 6 |
| promise 4: a caller was away from its home site | 4 | 12 |
| promise 4: other, mostly bystanders on thin links and small relays | 15 | 28 |
| a reservation table was overbooked, by 5% (seed 8001086) | 1 | 0 |
| **all** | **58** (521 at `7a31842`) | **243** |
| usable, of the calls hit | 83.9% | 76.9% |

With `--realistic --webrtc` at the same commit, 428 of 2,000 fresh seeds from 9,700,000 failed, and 51% of the calls hit stayed usable.
**One delivered late packets** (9700776, with a crash and a deep queue), and one overbooked a table by half (9700570). These are the failures of 1,500 seeds at `a366a6d`, by kind of world:

| worlds, each counted in the first row that fits | seeds | failed |
|---|---|---|
| a link is congested | 606 | 202 |
| some parties have a spell on a last mile that is too narrow for their video | 161 | 59 |
| some site has one relay, so its parties have no standby but the next site | 141 | 20 |
| the rest | 592 | 35 |

As [the scenario format](../../docs/test/scenarios.md) requires, the modelled client keeps its rate and never retransmits, where Chromium would slow down. That probably explains
much of the first two rows, but it was not measured. In the last we found backups of over 350 ms, [which carry nothing](../../docs/use/webrtc.md#how-it-works), and stalls that
moved parties to a standby and overfilled it. At `2c7d6c6`, 579 of 2,000 seeds failed, partly because the model never sent the video of a camera that came on late.
A world that is aimed at one rare case [still delivers late packets](../decisions/clients/a-packets-age-for-a-stock-client.md), in 4 seeds of 120.
