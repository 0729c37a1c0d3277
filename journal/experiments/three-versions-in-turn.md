# Three versions in turn

We compared `d5a75851` (new) with the released `61ee3f41` and with [the baseline](the-baseline.md), `e03f685`, on 32 quiet AMD EPYC cores (family 25).
[Performance](../../docs/test/performance.md#whole-calls-beside-coturn) has the methods and the aims.

## Whole calls beside coturn

The commands are those of [the last such runs](whole-calls-beside-coturn-over-veth.md), of `a561b3cd`. The release's video was again left out, for time.

| calls a core | `61ee3f41` | new | new, times coturn | `a561b3cd`'s median, on another machine |
|---|---|---|---|---|
| `coturn audio` | 386, 353, 350 | 374, 379, 357 | | |
| `library audio` | 675, 608, 658 | 843, 837, 812 | 2.25, 2.21, 2.27 | 2.19 |
| `library audio xdp` | | 1,395+, 1,310+, 1,271 | 3.73, 3.46, 3.56 | 3.68 |
| `webrtc audio` | 558, 692, 562 | 642, 643, 578 | 1.72, 1.70, 1.62 | **2.15** |
| `webrtc audio xdp` | | 1,183, 1,081, 1,074 | 3.16, 2.86, 3.00 | **3.85** |
| `turn audio` | 586, 496, 569 | 762, 747, 769 | 2.04, 1.97, 2.15 | 2.12 |
| `coturn video` | | 158, 171, 174 | | |
| `library video` | | 227, 248, 241 | 1.44, 1.45, 1.39 | 1.34 |
| `library video xdp` | | 294, 290, 317 | 1.86, 1.69, 1.82 | 1.99 |
| `webrtc video` | | 240, 231, 233 | 1.52, 1.35, 1.34 | **1.62** |
| `webrtc video xdp` | | 314, 364, 292 | 1.98, 2.13, 1.68 | **2.55** |
| `turn video` | | 280, 296, 304 | 1.77, 1.73, 1.75 | 1.93 |

- Audio carries 1.27 times the release's calls with the library, and 1.34 times through TURN. WebRTC's 1.14 is inside the noise.
- **All four WebRTC rows are about a fifth worse than at `a561b3cd`,** and the others are within a tenth. Those two versions did not run in turn.
  We did not find the cause among the 32 commits to `ice` and `rtp`. One profile shows no new costly function. Prefetching, which reads a party's whole session, is a sixth of the edge's time.
  A later trial on busy cores confirmed the loss, at 0.9 to 2.4 µs a packet in three rounds. Since `9dd6de74` a standby too prefetches the receiver's session (`relay/input.rs`).
  Doing so only at the edge took 8,292, 11,439 and 8,840 ns to 7,517, 9,755 and 9,004. That is within the noise, so it awaits a quiet measurement, and is not in.
- Only `turn video` meets its aim.

At half the limit, the p99 of library audio was 5.63, 5.28 and 5.54 ms, against the release's 5.57, 5.92 and 5.50.

In one run on sockets, a transit relay carried 17,448 calls with one lane and 74,524 with eight, where a packet cost 557 and 979 ns. We did not profile that.
An edge carried 804 and 5,699. The time ran out during TURN's four lanes.

## `steady.toml`

| | `e03f685` | new |
|---|---|---|
| calls for each core | 193, 192, 190 | 214, 206, 202 |
| cores in lanes | 4.8 to 4.9 | 3.6 to 3.7 |
| cores in etcd and the mailbox | 0.2 | 1.1 |
| median stretch, ms | 2.0 to 2.2 | 3.5 |
| longest gap, ms | 44, 42, 48 | 162, 102, 101 |
| a message's median wait, ms | 132 | 224 |
| met its `[expect]` | all | two: in the first run a call was rerouted twice |

The lanes have become a quarter cheaper, and [the stores](../decisions/speed/a-flat-profile.md#the-stores-in-steadytoml) have taken most of that back. The release was not run here. `d47c140`, before it, had 227 to 286 on another machine.

## Killing a big relay

Only `count` and the bound on `calls_hit` were changed. Cores are from two seconds before the crash. The baseline ran once, at a size that we expected to be valid.

| `big-relay.toml` | calls | cores: callers; lanes | usable of those hit, % | longest gap, ms | a message's wait, p50 and p99, s |
|---|---|---|---|---|---|
| `e03f685` | 3,000 | 5.6; 4.4 | 100 | 133 | 0.14; 0.17 |
| new | 10,000 | 7.7; 7.6 | 100 | 151 | 0.28; 3.4 |
| new | 11,000 | 8.6; 8.5 | 100 | 152 | 0.51; 8.0 |
| new | 13,000 | 10.8; 10.8 | **88.4** | 373 | 0.33; 5.4 |

All were valid, and refused nothing. **So this machine's limit is between 11,000 and 13,000.** The last run also broke promise 4, with a gap of 200 ms as the last calls joined.
A packet costs 17 µs in all, against the baseline's 36. The release had [no valid run with 10,000](../decisions/speed/a-budget-for-the-big-relay.md).

| `big-edge.toml` | calls | cores: callers; lanes | usable of those hit, % | longest gap, ms |
|---|---|---|---|---|
| `e03f685` | 3,000 | 5.5; 4.4 | 100 | 137 |
| new | 4,000 | 5.2; 3.9 | **68.0** | 298 |
| new, invalid | 6,000 | 7.0; 5.8 | 47.9 | 293 |
| new | 8,000 | 5.4; 3.6 | **95.2** | 240 |
| new, on a second machine | 8,000 | 5.4; 3.8 | 99.9, **97.6, 96.7** | 211, 252, 221 |
| `61ee3f41`, in turn with that | 8,000 | 10.1; 6.9 | 28.3, 23.7, 25.0 | 494, 470, 517 |

**The scenario met its `[expect]` in one run of four.** On the second machine the median gap was 138 to 147 ms, and the slowest few callers passed 200.
That is far better than the release, but `b6992cc` [kept all of 10,000 calls](../history/benchmarks-until-61ee3f41.md#killing-a-big-relay). We did not find what has made a mass failover slower since.

The smaller runs are harder ones. Up to 6,000 calls each caller has its own address, which doubles a packet's cost. The lab also rounds its load generators down to a multiple of the eight lanes.
By that rule those runs had eight, which were 65 and 87% busy before the crash. So the generators may be the cause there. That was not tested.

## On a crowded host

An earlier trial had a host that took 6 to 8.5 cores away. `big-relay.toml` with 12,000 and 14,000 calls, and `big-edge.toml` with 13,000, were all invalid and kept no call usable.
Both runs of the first also reported promise 3 as broken, with messages waiting for 20 to 32 s. Their records were not kept, so we can't say whether mail was lost or only late. No quiet run reported that, nor did one of 2,200 calls that overloaded four cores.
