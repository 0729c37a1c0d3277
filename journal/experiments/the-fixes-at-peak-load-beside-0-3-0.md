# The fixes at peak load, beside 0.3.0

Do the fixes for collapses at peak load hold on a quiet host, and what does [the slack](../decisions/admission/slack-by-default.md) cost?
**They hold for a halved link, a stall, a rush and a cut under TURN calls, and not for a slow core.** Lone edges admit 8 to 14% fewer stock clients' calls.

## Method

Release builds of `bf85ed7c` (0.3.0) and `e4ff5e78` ran in turn, three rounds with seeds 1 to 3, on 32 AMD EPYC cores that ran nothing else. Each build was its own callers, relays and judge.
In a round the cores waited for the host for 0.7 to 3.7 s, summed. Later changes, such as those to how TURN calls are admitted, were not measured.

Three rows ran at once, each in a network namespace of its own. The scripts are in `tests/outside/findings/`, and take the program from `MESHLINE`.

| cores | in this order |
|---|---|
| 0 to 9 | `herd/world.py herd halve calls=1100 client=webrtc video=0.25`; `herd/world.py herd halve calls=1600`; `peak/at_peak.py stall`; the first again, with seeds 11 to 13 |
| 10 to 20 | `peak/at_peak.py slow_core`; `peak/at_peak.py rush`; `meshline bench peak two-crash`; `two-crash-webrtc-video` |
| 21 to 31 | `meshline bench peak link-cut-turn`; `gateway-crash-turn-video` |

Every run refused calls, so all were at peak. None was left out or repeated, and no control without the fault was run. Lists are in the order of the seeds.

## A link is halved

WebRTC, with video in a quarter of the calls. A star marks an invalid run, in which the emulated network fell behind.

| seed | 0.3.0: calls | usable, % | median and longest gap, ms | broke | `e4ff5e78`: calls | usable, % | gaps, ms |
|---|---|---|---|---|---|---|---|
| 1 | 738 | 0 | 125, 550 | | 615* | 98.0 | 93, 216 |
| 2 | 707 | 7.0 | 121, 471 | promise 1 | 603 | 99.8 | 80, 206 |
| 3 | 713 | 1.1 | 131, 627 | promise 1 | 657* | 99.4 | 82, 232 |
| 11 | 749 | 79.5 | 112, 442 | | 746 | 98.4 | 100, 227 |
| 12 | 771 | 12.1 | 141, 945 | | 724 | 97.5 | 89, 269 |
| 13 | 802* | 0 | 134, 514 | promise 1 | 712 | 100 | 79, 186 |

`e4ff5e78` broke no promise. One of its four valid runs missed the aim of 98%.

| the library | 0.3.0 | `e4ff5e78` |
|---|---|---|
| calls admitted | 1,177, 1,283, 1,116 | 1,306, 1,382, 1,313 |
| usable, % | 100, 95.9, 70.4 | 100 in all |
| longest gap, ms | 104, 235, 330 | 92, 123, 92 |
| changes of path | 955, 1,102, 1,016 | 772, 902, 763 |
| the same for each call; the most for one | 0.81, 0.86, 0.91; 3, 4, 3 | 0.59, 0.65, 0.58; 1, 1, 3 |
| needless changes of edge | 0, 16, 0 | 0, 0, 27 |
| promises broken | 4, in the third | none |

## A stall, a rush and a slow core

All have TURN callers. Every run was valid. The judge found no promise broken in those of `stall` and `slow_core`, or in the rushes.

| | 0.3.0 | `e4ff5e78` |
|---|---|---|
| `stall`: calls admitted | 1,214, 1,109, 844 | 971, 945, 1,019 |
| usable, % | 67.5, 76.5, 77.4 | 100 in all |
| pauses that were followed by loss, of five | 4, 4, 3 | none |
| the worst loss in 100 ms, % | 33, 25, 25 | 0 |
| the median gap at a pause, ms | 143 to 191 | 133 to 175 |
| `rush`: calls up at once, of 350 that arrive calmly | 261, 272, 260 | 258, 283, 306 |
| of 1,800 that rush | 97, 119, 104 | 275, 268, 256 |
| usable in the rush, % | 100 in all | 100 in all |
| `slow_core`: calls admitted | 707, 655, 671 | 607, 579, 641 |
| calls hit by the crash | 545, 491, 496 | 467, 435, 484 |
| usable of those, % | **25.9, 11.6, 25.2** | **19.7, 18.6, 16.3** |
| usable of all, % | 37.1, 20.0, 38.6 | 28.2, 31.3, 24.5 |
| usable by audio alone, % | 49.1, 27.0, 51.3 | 35.7, 41.8, 30.3 |
| longest gap, ms | 1,113, 1,181, 392 | 1,273, 1,140, 1,173 |

**[The slow core](../bugs/admission/bug-a-slow-core-spoils-most-calls.md) is not mended.** Its median shares are lower than those of 0.3.0, though inside their range.
The case leaves a lane 77% of the time that its calls were using, however few they are, so slack can't help it. A core that slows by a fixed share, which the slack is for, was not run here.

## Rows of `bench peak`

Every run was valid.

| row | build | calls admitted | busy, % | usable of those hit, % | of the others | longest gap, ms | promises broken |
|---|---|---|---|---|---|---|---|
| `link-cut-turn` | 0.3.0 | 1,192, 1,357, 1,232 | 72, 78, 75 | 98.5, 99.4, 100 | 99.3, 100, 99.4 | 5,980, 5,992, 88 | 1 and 4; 1; 1 and 4 |
| | `e4ff5e78` | 976, 1,060, 1,096 | 65, 64, 62 | 100 in all | 100 | 87, 89, 87 | none |
| `gateway-crash-turn-video` | 0.3.0 | 724, 725, 655 | 77, 76, 75 | 100 in all | 100 | 105, 108, 102 | none |
| | `e4ff5e78` | 642, 633, 658 | 68, 67, 66 | 100 in all | 100 | 101, 97, 104 | none |
| `two-crash` | 0.3.0 | 948, 1,006, 928 | 46, 48, 46 | 100 in all | 100 | 160, 163, 159 | none |
| | `e4ff5e78` | 941, 989, 1,002 | 46, 50, 47 | 100 in all | 100 | 180, 151, 166 | none |
| `two-crash-webrtc-video` | 0.3.0 | 598, 562, 575 | 47, 43, 45 | 98.8, 98.4, 97.8 | 100 | 113, 104, 148 | none |
| | `e4ff5e78` | 528, 602, 585 | 51, 44, 48 | 98.8, 99, 98.3 | 100 | 108, 122, 104 | none |

The program asks 99% of a row with video too, so it printed `MISSED` for five of the last six runs.
0.3.0 did not collapse in `gateway-crash-turn-video` this time, so that row shows only the cost.

## What it costs

These are all the changes together. The slack was not run alone.

| median of calls admitted | 0.3.0 | `e4ff5e78` | change | outside the range of 0.3.0 |
|---|---|---|---|---|
| `link-cut-turn` | 1,232 | 1,060 | −14% | yes |
| `stall` | 1,109 | 971 | −12% | no |
| `gateway-crash-turn-video` | 724 | 642 | −11% | yes |
| `slow_core` | 671 | 607 | −10% | yes |
| a halved link, WebRTC, all six runs | 744 | 685 | −8% | yes |
| the same, valid runs only | 738 | 718 | −3% | no |
| a halved link, the library | 1,177 | 1,313 | +12% | yes |
| `two-crash` | 948 | 989 | +4% | no |
| `two-crash-webrtc-video` | 575 | 585 | +2% | no |

A limit of 62% in place of 74% should cost a lone edge 16%. We did not trace why the library's lone edges admitted more.

## The figures that these replace

The manual had these from [the runs at the release of 0.3.0](the-figures-of-0-3-0.md).

| row | calls admitted | 0.2.1 | usable of those hit, % | 0.2.1 |
|---|---|---|---|---|
| `two-crash` | 1,062, 1,045, 1,105 | 1,011, 1,008, 1,014 | 100 in all | 100 in all |
| `two-crash-webrtc-video` | 608, 571, 593 | 553, 525, 550 | 98.2, 98.9, 97.8 | 98.9, 98.4, 96.9 |
| `link-cut-turn` | 1,231, 1,219, 1,117 | | 100, 99.6, 99.8 | |
| `gateway-crash-turn-video` | 880, 796, 819 | | 13, 100, 100 | |
