# Failures at peak load, with bids at once

We ran `meshline bench peak --parallel` on `87235146` with seeds 11 to 13, on 32 AMD EPYC cores. Its rows, aims and columns are in [performance](../../docs/test/performance.md#failures-at-peak-load).
It follows [the bids at once](../decisions/admission/bidding-for-all-parties-at-once.md) and [the earlier answers to overload](../decisions/admission/the-first-moments-of-an-overload.md), among other changes.

**The versions were not timed in turn.** The figures of the released [`61ee3f41`](peak-load-before-and-after.md) and of [`833176ed`](peak-load-with-the-flow-table.md) are from other machines, with seeds 1 to 3. A faster or slower host would move every ratio here.
Only [eight rows of `0f4a15b6`](the-hardest-rows-beside-the-release.md) were run in turn with the release.

The host was not quiet in two rounds. The cores waited 119, 190 and 10 s in all for it, against 6 to 8 s for `833176ed`.

| | `61ee3f41` | `833176ed` | `87235146` |
|---|---|---|---|
| rows that met their aim three times, of 31 | 1 | 26 | 28 |
| runs that met it, of 93 | 3 | 82 | 86 |
| runs invalid or short of their peak | 8 | 0 | 0 |

The two rows gained are `two-crash-webrtc` and `one-double`.

## Calls admitted

The median row admits 0.97 times as many calls as `61ee3f41`. The worst is `link-cut-webrtc-video` with 0.83, and the best `eight-crash` with 1.22. 17 rows are under 1.
The rows with WebRTC or video admit 0.83 to 0.96 times as many.

The older entry kept ranges, so a ratio is the new median over the middle of the old range. Against the top of each range the median row has 0.92 and the worst 0.78. Against the bottom the median row has 1.04.

Against the medians of `833176ed` the median row has 0.98, from 0.85 (`lone-theft`) to 1.13 (`one-double`). `two-crash` has 0.90. This run can't tell the code's share in that from the host's.

## Aims still missed

| row | runs met | usable of those hit, % | of the others |
|---|---|---|---|
| `neighbour-dark` | 2 | 0 / 0 / 0 | 61.7 / 100 / 100 |
| `three-crash-webrtc-video` | 0 | 98.5 / 97.6 / 98.5 | 100 / 100 / 100 |
| `two-crash-webrtc-video` | 0 | 98.8 / 97.9 / 98.1 | 100 / 100 / 100 |

## What got worse

None of these was traced.

- **`neighbour-dark` once kept only 61.7% of the neighbour's own calls.** The worst run of `833176ed` kept 97.7%, and that of `0f4a15b6`, with more calls offered, 2.7%.
- `two-crash-webrtc-video` met its aim three times on `0f4a15b6`, with a median of 472 calls against 531 now.
- `lone-pause` keeps 0 to 1.4% of the calls hit. `833176ed` kept 0, 24.1 and 97.7%.
- `one-overload-video` broke promise 4 once, which it did not on `833176ed`.

A row can meet its aim and still degrade calls. The `lone` rows aim only to be clean within 1 s, and the `dark` and `restart` rows only to spare the neighbour's calls.

## Promises

- Promise 1 broke in 3 runs: `lone-theft` (seed 13), `one-double` (seeds 11 and 12).
- Promise 2 never broke.
- Promise 3 never broke.
- Promise 4 broke in 3 runs: `lone-theft` (seed 12), `neighbour-dark` (seed 11), `one-overload-video` (seed 11).

## Every run

Figures are in the order of the seeds. A dash means that the figure does not apply.

| row | calls | `61ee3f41` | ratio | busy | hit | others | audio | deliv | gap | clean | promises broken | aim |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `eight-crash` | 6386 / 6344 / 6275 | 5062 to 5302 | 1.22 | 89 / 84 / 84 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 156 / 145 / 161 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `eight-hiccup` | 6507 / 6078 / 6173 | 5142 to 5355 | 1.18 | 80 / 83 / 86 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 129 / 131 / 138 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `gateway-crash` | 1371 / 1627 / 1574 | 1659 to 1739 | 0.93 | 75 / 78 / 83 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 68 / 80 / 69 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `gateway-crash-webrtc-video` | 839 / 844 / 903 | 920 to 987 | 0.89 | 82 / 81 / 79 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 112 / 118 / 125 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lanes-crash` | 2004 / 1961 / 1967 | 1824 to 2003 | 1.03 | 49 / 48 / 49 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 190 / 162 / 172 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lanes-hiccup` | 1856 / 1850 / 1981 | 1833 to 1995 | 0.97 | 54 / 47 / 50 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 169 / 162 / 163 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `link-cut` | 1580 / 1492 / 1709 | 1474 to 1595 | 1.03 | 85 / 78 / 84 | 100 / 100 / 100 | - / 100 / - | 100 / 100 / 100 | - / - / - | 115 / 118 / 108 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `link-cut-webrtc-video` | 742 / 741 / 785 | 876 to 912 | 0.83 | 80 / 78 / 80 | 100 / 100 / 100 | 100 / - / 100 | 100 / 100 / 100 | - / - / - | 117 / 121 / 112 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lone-hiccup` | 1546 / 1627 / 1605 | 1423 to 1474 | 1.11 | 71 / 81 / 92 | 4.2 / 0 / 0 | - / - / - | 4.5 / 2.2 / 0.1 | 86.2 / 79.5 / 83 | 414 / 556 / 477 | 0.3 / 0.4 / 0.3 | none / none / none | met / met / met |
| `lone-pause` | 1484 / 1331 / 1674 | 1428 to 1534 | 1.00 | 84 / 86 / 83 | 0.4 / 1.4 / 0 | - / - / 100 | 3.5 / 4.2 / 2.8 | 87.5 / 86.3 / 89.3 | 472 / 627 / 423 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lone-theft` | 1518 / 1198 / 1786 | 1464 to 1640 | 0.98 | 74 / 85 / 91 | 40.7 / 57.9 / 0 | - / 89.4 / - | 40.9 / 65.1 / 0 | 97.8 / 98.4 / 81.7 | 532 / 569 / 1856 | 0.0 / 0.0 / 0.0 | none / 4 / 1 | met / met / met |
| `neighbour-dark` | 1654 / 1873 / 1841 | 1604 to 1969 | 1.03 | 80 / 86 / 81 | 0 / 0 / 0 | 61.7 / 100 / 100 | 29.6 / 50 / 49.2 | - / - / - | 683 / 450 / 433 | 0.6 / 0.5 / 0.4 | 4 / none / none | **missed** / met / met |
| `one-double` | 1011 / 1062 / 1119 | 941 to 1152 | 1.01 | 85 / 78 / 80 | 45.7 / 39.3 / 46.7 | - / - / - | 45.7 / 39.3 / 46.7 | 79.4 / 80.7 / 89.4 | 1293 / 1392 / 513 | 0.1 / 0.0 / 0.1 | 1 / 1 / none | met / met / met |
| `one-overload-video` | 659 / 730 / 643 | 758 to 820 | 0.84 | 77 / 78 / 72 | 77.5 / 100 / 78.3 | 78.3 / - / - | 100 / 100 / 100 | 99 / 100 / 99.1 | 242 / 127 / 140 | 0.0 / 0.0 / 0.0 | 4 / none / none | met / met / met |
| `sites-dark` | 1855 / 1901 / 1968 | 1613 to 1829 | 1.10 | 50 / 48 / 52 | 52.2 / 51 / 8 | 100 / 100 / 100 | 76.1 / 74.6 / 52.6 | - / - / - | 340 / 309 / 431 | 0.5 / 0.1 / 0.6 | none / none / none | met / met / met |
| `sites-restart` | 1868 / 1749 / 2089 | 1675 to 1883 | 1.05 | 55 / 52 / 49 | 99.8 / 41.5 / 100 | 100 / 100 / 100 | 99.9 / 75.1 / 100 | 99.9 / 96 / 100 | 209 / 335 / 175 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `three-crash` | 1950 / 2074 / 2143 | 1806 to 1956 | 1.10 | 63 / 61 / 68 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 138 / 146 / 175 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `three-crash-webrtc-video` | 1053 / 788 / 1145 | 1090 to 1185 | 0.93 | 65 / 57 / 65 | 98.5 / 97.6 / 98.5 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 123 / 181 / 141 | 0.1 / 0.1 / 0.1 | none / none / none | **missed** / **missed** / **missed** |
| `three-hiccup` | 1981 / 1626 / 2186 | 1758 to 1939 | 1.07 | 66 / 70 / 69 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 99.8 / 100 / 98.5 | 149 / 171 / 162 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash` | 900 / 865 / 977 | 899 to 1056 | 0.92 | 47 / 46 / 46 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 147 / 125 / 138 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash-video` | 602 / 568 / 629 | 669 to 735 | 0.86 | 49 / 45 / 46 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 163 / 160 / 179 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash-webrtc` | 655 / 739 / 788 | 743 to 802 | 0.96 | 49 / 46 / 53 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 130 / 131 / 141 | 0.1 / 0.1 / 0.1 | none / none / none | met / met / met |
| `two-crash-webrtc-video` | 531 / 482 / 542 | 557 to 632 | 0.89 | 50 / 43 / 50 | 98.8 / 97.9 / 98.1 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 136 / 122 / 137 | 0.1 / 0.1 / 0.1 | none / none / none | **missed** / **missed** / **missed** |
| `two-hiccup` | 832 / 1093 / 905 | 957 to 1011 | 0.92 | 47 / 47 / 49 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 137 / 175 / 147 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-hiccup-video` | 508 / 599 / 600 | 637 to 726 | 0.88 | 48 / 44 / 46 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 99.5 | 141 / 134 / 162 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-hiccup-webrtc` | 660 / 707 / 720 | 707 to 818 | 0.93 | 44 / 50 / 50 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 118 / 122 / 113 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-isolate` | 770 / 899 / 961 | 944 to 1049 | 0.90 | 48 / 47 / 47 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 130 / 161 / 160 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-isolate-webrtc` | 573 / 760 / 791 | 750 to 902 | 0.92 | 44 / 48 / 49 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 115 / 128 / 106 | 0.1 / 0.1 / 0.1 | none / none / none | met / met / met |
| `two-pause` | 1053 / 1033 / 1031 | 970 to 1086 | 1.00 | 48 / 46 / 46 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 161 / 133 / 162 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-pause-webrtc` | 708 / 701 / 732 | 680 to 909 | 0.89 | 48 / 46 / 49 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 99.1 / 99.1 / 99.1 | 140 / 100 / 104 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-surge` | 969 / 1006 / 1054 | 960 to 996 | 1.03 | 46 / 50 / 51 | - / - / - | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | - / - / - | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
