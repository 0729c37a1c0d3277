# Cheaper packets, beside 0.3.0

What did the work on a packet's cost, on overload and on big relays gain in all?
**A transit relay of 40,000 calls can now die with 99.4% or more usable, and a packet costs 14% less. Full relays admit no more calls,** as the gain went into [slack](../decisions/admission/slack-by-default.md).

## Method

Release builds of 0.3.0 and `9a50552f` ran in turn, three rounds with seeds 1 to 3, on 32 AMD EPYC cores that ran nothing else. Lists are in the order of the rounds.
Each build was its own callers, relays and judge, but for the roofline, where both ran under the new rig. 0.3.0 was `bf85ed7c` with only the mended rig of `bench big` put on it.
Every run was valid, and every row of `bench peak` was at peak. None was left out or repeated.

```sh
meshline bench peak --seed N --parallel two-crash-webrtc-video two-crash-turn-floating two-crash
meshline bench big transit
meshline bench peak --seed N --parallel one-double one-double-webrtc one-double-turn link-cut-turn
meshline bench peak --seed N eights-crash-webrtc-video
meshline bench relay webrtc turn --media audio,mixed --io sockets    # not 0.3.0, for lack of time
meshline lab run scenarios/steady.toml --seed N --out DIR            # the same; with etcd
scripts/roofline --calls 4100 --seed N --relays BUILD                # 4181 in 0.3.0's first round
```

Later commits were not measured. One of them, "Let an overloaded lane drop less of TURN's clients", bears on `one-double-turn`.

| seconds, summed over the cores | 0.3.0 | `9a50552f` |
|---|---|---|
| the round's length, by the clock | 244, 244, 234 | 379, 316, 375 |
| waiting for the host, in the round | 12, 27, 21 | 19, 17, 26 |
| stolen during `big transit` | 2, 20, 1 | 0, 0, 0 |
| during `eights-crash-webrtc-video` | 1, 2, 16 | 12, 6, 6 |
| during the roofline | 7, 3, 2 | 4, 5, 13 |
| during any other part | under 1 | 3 at most |

## Crashes and a cut

| row | build | calls admitted | busy, % | usable of those hit, % | of the others | longest gap, ms | promises broken |
|---|---|---|---|---|---|---|---|
| `two-crash` | 0.3.0 | 1,075, 1,033, 1,003 | 53, 50, 46 | 100 in all | 100 | 158, 121, 129 | none |
| | `9a50552f` | 1,012, 966, 964 | 53, 46, 45 | 100 in all | 100 | 165, 161, 165 | none |
| `two-crash-webrtc-video` | 0.3.0 | 589, 581, 543 | 45, 44, 41 | 97.6, 97.2, 99.2 | 100 | 144, 147, 102 | none |
| | `9a50552f` | 592, 590, 676 | 45, 42, 46 | 97.3, 96.9, 97 | 100 | 111, 134, 117 | none |
| `two-crash-turn-floating` | 0.3.0 | 680, 668, 614 | 45, 46, 46 | 98.1, 97.9, 100 | 100, 99.6, 100 | 272, 305, 161 | none |
| | `9a50552f` | 712, 654, 715 | 48, 48, 47 | 98.6, 98.1, 97.8 | 100 | 204, 293, 193 | none |
| `eights-crash-webrtc-video` | 0.3.0 | 4,181, 4,061, 4,018 | 76 in all | 99.4, 97.8, 97.9 | 100 | 150, 147, 149 | none |
| | `9a50552f` | 3,766, 3,849, 3,880 | 64, 63, 63 | 98.7, 98.8, 98.6 | 100 | 148, 148, 132 | none |
| `link-cut-turn` | 0.3.0 | 1,199, 1,258, 1,200 | 69, 74, 73 | 100, 100, 99.6 | 100, 100, 99.2 | 92, 90, 5,992 | 1 and 4, in the third |
| | `9a50552f` | 1,163, 1,199, 1,259 | 68, 65, 67 | 100 in all | 100 | 86, 88, 91 | none |

By the medians, the rows admit 0.94, 1.02, 1.07, 0.95 and 1.00 times the calls. **The targets were 1.2 for the second and third, and 1.0 for the fourth.** The second also kept a smaller share in every round.
A site of two has no new slack to pay for, so we had expected it to show the whole gain. Why it does not, and why the library admits fewer, was not traced.

## A lane with twice its work

The target is 35% both delivered and usable.

| row | build | calls admitted | busy, % | delivered, % | usable, % | longest gap, s | promises broken |
|---|---|---|---|---|---|---|---|
| `one-double` | 0.3.0 | 896, 786, 796 | 73, 74, 71 | 81.5, 85.7, 89.1 | 38.5, 35.1, 46.1 | 0.8, 0.8, 0.6 | 1; 1; none |
| | `9a50552f` | 826, 851, 774 | 72, 72, 61 | 85, 80.2, 70 | 48, **1.6,** 43.1 | 0.6, 0.9, 1.9 | none; none; 1 |
| `one-double-webrtc` | 0.3.0 | 776, 756, 742 | 91, 74, 79 | 61.1, 41.3, 47.1 | 44, **29.3,** 37.3 | 2.9, 4.3, 4.9 | 1 in all |
| | `9a50552f` | 656, 668, 687 | 64, 65, 66 | 49.5, 55.1, 45.8 | **31.8,** 42.6, 39.3 | 3.9, 2.8, 2.6 | 1 in all |
| `one-double-turn` | 0.3.0 | 713, 668, 628 | 83, 69, 85 | **25.6,** 35, 42.4 | **0, 5, 0** | 8.7, 4.6, 2.6 | 1 in all; 4 in the first |
| | `9a50552f` | 595, 647, 643 | 68, 66, 68 | 49.9, 49.2, 56.8 | **31.5,** 40.1, 49.4 | 2.5, 5.0, 5.0 | 1 in all |

Only TURN gained. WebRTC is where 0.3.0 was, with 12% fewer calls. The library's run of 1.6% was not traced.

## A transit relay of 40,000 calls

All calls were admitted in every run. Of 80 million packets in each, none was wrong, repeated or late, and no party lacked or misread a message.

| | 0.3.0 | `9a50552f` |
|---|---|---|
| usable, % | 39.27, 30.67, 47.23 | 99.45, 99.99, 99.98 |
| the median gap, ms | 218, 216, 211 | 140, 132, 143 |
| the 99th percentile | 282, 267, 277 | 197, 168, 175 |
| the longest | 646, 674, 685 | 633, 213, 570 |
| half are heard again after, ms | 205, 213, 193 | 161, 156, 164 |
| 90% | 272, 280, 277 | 182, 170, 179 |
| that, as times the limit of 115 (aim: 1.5) | 2.37, 2.43, 2.41 | 1.58, 1.48, 1.56 |
| the last | 1,765, 3,331, 4,036 | 1,646, 241, 1,497 |

A party is "heard again" when its longest gap ends, so the last may be one whose longest gap came later.
The host took up to 3.2 cores in the second run of 0.3.0, and 0.3 at most in the rest.

## Beside coturn

| `9a50552f` | calls at the limit | for each core | times coturn | p99 delay at the limit, ms |
|---|---|---|---|---|
| coturn audio | 503, 523, 431 | 309, 301, 283 | | 2, 5, 2 |
| coturn mixed | 352, 348, 332 | 193, 208, 177 | | 23, 3, 25 |
| WebRTC audio | 1,294, 1,202, 1,064 | 686, 639, 553 | 2.22, 2.12, 1.95 | 24, 35, 27 |
| WebRTC mixed | 831, 725, 693 | 508, 445, 386 | 2.63, 2.15, 2.19 | 13, 20, 43 |
| TURN audio | 1,360, 1,137, 1,073 | 750, 706, 608 | 2.43, 2.34, 2.15 | 19, 12, 15 |
| TURN mixed | 782, 795, 800 | 515, 455, 455 | 2.67, 2.19, 2.58 | 9, 42, 14 |

The targets were 3 for audio and 2.3 for mixed calls. **These runs show no gain over 0.3.0 by themselves.** On other hosts its WebRTC audio had 1.70 to 2.08 times coturn (below), and 2.26 to 2.76.

## The roofline

| ns for a packet at one relay | 0.3.0 | `9a50552f` |
|---|---|---|
| our code | 3,276, 3,199, 3,226 | 2,324, 2,357, 2,401 |
| AES-GCM | 217, 206, 215 | 218, 210, 202 |
| copies | 185, 182, 187 | 142, 146, 144 |
| the kernel: sending | 2,474, 2,417, 2,463 | 2,380, 2,431, 2,437 |
| reading | 744, 711, 727 | 686, 694, 713 |
| waking, and the rest | 144, 142, 141 | 127, 146, 145 |
| all | 7,040, 6,857, 6,959 | 5,877, 5,984, 6,042 |
| times the roofline (target: 1.35) | 1.84, 1.84, 1.83 | 1.60, 1.60, 1.61 |
| calls up, all usable | 4,579, 4,361, 4,406 | 4,230, 4,255, 4,277 |
| the lanes' mean load, % | 72, 68, 69 | 57, 58, 58 |

Our code takes 27% less. The target needs it at about 1,400 ns.

## A light fleet

`steady.toml` met its limits in all three runs. It admitted 1,150, 1,155 and 1,150 calls, refused none, and all were usable.
The median stretch was 3.54, 3.94 and 3.92 ms, where the aim was 3.4. The 99th percentile was 11.7, 12.1 and 12.1. Calls for each core were not noted.

## The figures that these replace

The manual had [the rows of `e4ff5e78`](the-fixes-at-peak-load-beside-0-3-0.md#rows-of-bench-peak), [a roofline of 1.75](where-a-packets-time-goes.md), and these from [the release of 0.3.0](the-figures-of-0-3-0.md).

| row | calls admitted | 0.2.1 | usable of those hit, % | 0.2.1 |
|---|---|---|---|---|
| `two-crash-webrtc` | 484, 800, 841 | 630, 712, 690 | 100 in all | 100 in all |
| `eights-crash-webrtc-video` | invalid, 4,200, 4,362 | 2,231, 2,503, invalid | 98.9, 98.6 | 87, 99.6 |
| `two-crash-turn-floating`, just before it | 558 to 599 | | 100 in all | |

| | calls for each core, median | times coturn | aim |
|---|---|---|---|
| coturn: audio; mixed; video | 269; 227; 165 | | |
| library audio | 680 | 2.40, 2.50, 2.53 | **3** |
| library mixed | 447 | 2.25, 1.97, 1.98 | **2** |
| library video | 253 | 1.59, 1.61, 1.53 | **1.7** |
| WebRTC audio | 457 | 1.86, 2.08, 1.70 | **3** |
| WebRTC mixed | 395 | 2.17, 1.56, 1.63 | **2.5** |
| WebRTC video | 275 | 1.51, 1.96, 1.52 | **2** |
| TURN audio | 482 | 1.78, 2.02, 1.79 | **3** |
| TURN mixed | 400 | 2.19, 1.77, 1.56 | **2.5** |
| TURN video | 301 | 1.50, 1.91, 2.06 | **2** |
| WebRTC audio, on [AF_XDP](../../docs/design/lanes.md#input-and-output) | 829 | 2.98, 3.61, 3.00 | **5** |
| WebRTC mixed, on AF_XDP | 478 | 2.71, 3.16, 2.51 | 2.5 |

| three runs | calls admitted | usable, % | longest gap, s |
|---|---|---|---|
| `edge --site 4` | all 22,222 | 99.86, 99.93, 99.93 | 0.21 at most |
| `transit` | all 40,000 | **86,** and **0 in two invalid runs** | 0.57; 5.2 and 4.9 |

| three runs in turn | calls for each core (aim: **500**) | median stretch, ms (aim: 5) |
|---|---|---|
| 0.3.0 | 237, 222, 211 | **5.8, 5.9, 6.4** |
| 0.2.1 | 217, 209, and an invalid run | 3.4, 3.4 |
| [the first that ran](the-baseline.md) | 225, 208, 196 | 2.5, 2.5, 3.1 |
