# What the fixes cost

We compared `0d0c5650` (new) with the release `cc437d93`, 190 commits before it, on a quiet machine of 32 cores (AMD EPYC).
Each ran three times, in turn and the release first, with no warm-up. Each used its own callers and judge, and every run had seed 1.
[Performance](../../docs/test/performance.md) has the methods and the aims.

**At the peak the new version admitted 7% fewer calls, and one of its three runs missed the aim for the calls hit.**
Calls for each core were within the noise in `bench relay`, 11% more in `steady.toml` and 11% fewer in `two-crash`. The median times to set up a call and to acknowledge a message moved by under half a millisecond.

```sh
cargo build --release -p meshline    # in each checkout. The rest ran as root
M=$PWD/target/release/meshline
I="clients/js/test/isolated --keep-root"
timeout 85 $I $M bench peak two-crash two-crash-webrtc --out out/peak
$I $M bench relay library webrtc turn --media audio --calls 500 --program $M
$I $M lab run scenarios/steady.toml --out out/steady
```

The tables give the three runs in order. A ratio is the new median over the release's.

## A crash at peak load

| `two-crash` | `cc437d93` | new | ratio |
|---|---|---|---|
| calls admitted | 999, 1,114, 1,055 | 993, 951, 978 | **0.93** |
| admitted by the probe before it, of 1,800 | 936, 1,017, 944 | 830, 893, 951 | 0.95 |
| the busiest lane, % | 48, 52, 52 | 49, 52, 50 | |
| calls hit | 524, 564, 543 | 500, 488, 520 | |
| usable of those hit, % (aim: 99) | 100, 100, 100 | 100, **98.9**, 100 | |
| usable of the others, % | 100, 100, 100 | 100, 100, 100 | |
| longest gap, ms | 176, 151, 175 | 170, **205**, 162 | |

All six runs were valid, and all promises held.

- Every new run admitted fewer calls than every run of the release. But the medians differ by 77 calls and the release's own runs by 115, so three runs suggest a loss and do not establish one.
  A run is offered a quarter more than its probe admitted, so the loads offered differ too.
- A call is unusable with a gap of 200 ms, and the run that missed had one of 205. One miss can't show whether the new version misses more often.
- We did not look for the cause of either.

## Calls for each core

The audio rows are at a fixed 500 calls, on sockets over veth. They are not at the limit, so they can't be compared with the table in Performance.

| calls a core | `cc437d93` | new | ratio | p99 delay, ms: `cc437d93` | new |
|---|---|---|---|---|---|
| `library audio` | 661, 572, 600 | 629, 626, 651 | 1.05 | 5.41, 5.82, 5.66 | 5.54, 5.82, 5.54 |
| `webrtc audio` | 505, 455, 457 | 484, 500, 522 | 1.09 | 5.82, 6.14, 6.08 | 5.95, 5.86, 5.66 |
| `turn audio` | 577, 515, 526 | 546, 570, 576 | 1.08 | 7.23, 7.74, 7.55 | 7.55, 7.23, 7.29 |
| `steady.toml`, with its stores | 244, 229, 229 | 255, 262, 254 | 1.11 | | |
| `two-crash`, by its report's `cpu.calls_per_core` | 914, 1,039, 991 | 993, 747, 877 | **0.89** | | |

Each audio row lost 0.00%, and its new median lies inside the release's range. In the first round all three were 4 to 5% worse, and in the others 8 to 14% better.
The two whole scenarios disagree. All of `steady.toml`'s new runs are better than the release's. `two-crash`'s new median is below the release's range, though the ranges overlap.

## Set-up and acknowledgements

These are `calls.setup_ms` and `control.ack_ms` of each run's `report.json`.

| ms | | `cc437d93` | new |
|---|---|---|---|
| set-up, `steady.toml` | p50 | 231.4, 235.0, 232.5 | 231.9, 231.0, 232.4 |
| | p99 | 411, 413, 412 | 411, 411, 409 |
| | max | 684, 714, 514 | 487, 413, 523 |
| set-up, `two-crash` | p50 | 45.0, 45.1, 45.0 | 45.4, 45.6, 45.4 |
| | p99 | 48.9, 49.6, 49.5 | 49.9, 50.1, 49.9 |
| | max | 50.4, 52.6, 52.0 | 51.6, 51.9, 50.6 |
| acknowledgement, `steady.toml` | p50 | 165.4, 166.0, 165.5 | 165.4, 165.1, 165.3 |
| | p99 | 227, 228, 227 | 227, 227, 227 |
| | max | 412, 378, 403 | 358, 414, 364 |
| acknowledgement, `two-crash` | p50 | 42.4, 42.7, 42.5 | 42.5, 43.1, 42.5 |
| | p99 | 99, 161, 155 | 132, 228, 143 |
| | max | 250, 282, 357 | 295, 352, 303 |

Set-up in `two-crash` is about 0.4 ms slower in every round. Every message was acknowledged and none was lost: about 5,455 a run in `steady.toml`, and 780 to 905 in `two-crash`.
`steady.toml` was valid and met its `[expect]` in all six runs, with all of 1,150 calls usable.

## What was not measured

- **A crash with WebRTC callers.** Our limit of 85 s was too short: it ended `two-crash-webrtc` before its result, in all six runs.
  Its last finished probes admitted 665, 616 and 600 calls with the release, and 546, 619 and 695 with the new version.
- Video in `bench relay`, for which no time was left.
- The other rows of `bench peak`, and other seeds.
- The limits of `bench relay`, coturn, AF_XDP, several lanes, transit and memory.
- The sidecar, the minting service, and a store at its limit. The times above include the emulated network's delay, and come from few messages, so they would hide a higher cost for each message.
