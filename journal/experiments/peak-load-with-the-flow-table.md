# Failures at peak load, with the flow table

We ran `meshline bench peak --parallel` on `833176ed` with seeds 1 to 3, on 32 quiet AMD EPYC cores. Its rows, aims and columns are in [performance](../../docs/test/performance.md#failures-at-peak-load).

**The versions were not timed in turn.** The figures of the released `61ee3f41` and of `061a7bd1` are [from the same command and seeds on another day's machine](peak-load-before-and-after.md). A faster or slower host would move every ratio here.

| | `61ee3f41` | `061a7bd1` | `833176ed` |
|---|---|---|---|
| rows that met their aim three times, of 31 | 1 | 12 | 26 |
| runs that met it, of 93 | 3 | 57 | 82 |
| runs invalid or short of their peak | 8 | 0 | 0 |

## Calls admitted

The median row admits 0.99 times as many calls as `61ee3f41`. The worst is `two-isolate-webrtc` with 0.82, and the best `eight-crash` with 1.21. 16 rows are under 1, and none under 0.75.
The rows with WebRTC or video admit 0.82 to 0.98 times as many.

The older entry kept ranges, so a ratio is the new median over the middle of the old range. Against the top of each range the median row has 0.94 and the worst 0.75. Against the bottom the median row has 1.06.

## Aims still missed

| row | runs met | usable of those hit, % | of the others |
|---|---|---|---|
| `neighbour-dark` | 2 | 0 / 0 / 0 | 97.7 / 100 / 100 |
| `one-double` | 1 | 36.4 / 33.6 / 20.8 | 100 / - / - |
| `three-crash-webrtc-video` | 0 | 70.7 / 89.2 / 83 | 100 / 100 / 100 |
| `two-crash-webrtc` | 1 | 100 / 29.1 / 97 | 100 / 100 / 100 |
| `two-crash-webrtc-video` | 0 | 96.4 / 97.4 / 95.6 | 100 / 100 / 100 |

**`two-crash-webrtc` got worse.** `061a7bd1` kept every call usable in three runs, with a median of 605 calls against 697 now. The worst run admitted the most, 768. We have not found the cause.

A row can meet its aim and still degrade calls. The `lone` rows aim only to be clean within 1 s, and the `dark` and `restart` rows only to spare the neighbour's calls.

## Promises

- Promise 1 broke in 4 runs: `lone-hiccup` (seed 1), `lone-theft` (seed 1), `lone-theft` (seed 3), `one-double` (seed 3).
- Promise 2 never broke.
- Promise 3 never broke.
- Promise 4 broke in 2 runs: `lone-theft` (seed 3), `neighbour-dark` (seed 1).

## Every run

Figures are in the order of the seeds. A dash means that the figure does not apply. The cores waited 6, 6 and 8 s in all for the host.

| row | calls | `61ee3f41` | ratio | busy | hit | others | audio | deliv | gap | clean | promises broken | aim |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `eight-crash` | 6403 / 6273 / 6231 | 5062 to 5302 | 1.21 | 85 / 89 / 86 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 133 / 129 / 160 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `eight-hiccup` | 6448 / 6145 / 5900 | 5142 to 5355 | 1.17 | 85 / 85 / 81 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 140 / 139 / 130 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `gateway-crash` | 1802 / 1714 / 1568 | 1659 to 1739 | 1.01 | 82 / 83 / 75 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 89 / 79 / 78 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `gateway-crash-webrtc-video` | 862 / 798 / 820 | 920 to 987 | 0.86 | 83 / 81 / 83 | 100 / 100 / 100 | - / 100 / 100 | 100 / 100 / 100 | - / - / - | 113 / 106 / 111 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lanes-crash` | 1965 / 1988 / 2082 | 1824 to 2003 | 1.04 | 53 / 49 / 56 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 200 / 186 / 160 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lanes-hiccup` | 2071 / 2065 / 2193 | 1833 to 1995 | 1.08 | 55 / 54 / 57 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 175 / 183 / 165 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `link-cut` | 1586 / 1731 / 1609 | 1474 to 1595 | 1.05 | 80 / 83 / 82 | 100 / 100 / 100 | - / 100 / 100 | 100 / 100 / 100 | - / - / - | 138 / 125 / 143 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `link-cut-webrtc-video` | 809 / 807 / 782 | 876 to 912 | 0.90 | 78 / 76 / 73 | 100 / 100 / 100 | - / 100 / 100 | 100 / 100 / 100 | - / - / - | 163 / 118 / 118 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lone-hiccup` | 1820 / 1565 / 1747 | 1423 to 1474 | 1.21 | 88 / 79 / 84 | 0 / 0 / 0 | - / - / - | 0 / 0 / 0.1 | 69.3 / 86.1 / 92.7 | 952 / 395 / 288 | 0.8 / 0.3 / 0.3 | 1 / none / none | met / met / met |
| `lone-pause` | 1449 / 1618 / 1713 | 1428 to 1534 | 1.09 | 77 / 82 / 77 | 97.7 / 0 / 24.1 | 100 / 100 / 100 | 97.9 / 5.9 / 27.2 | 100 / 88.4 / 94.8 | 205 / 466 / 383 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lone-theft` | 1787 / 1612 / 1798 | 1464 to 1640 | 1.15 | 84 / 79 / 81 | 38.7 / 23 / 27.9 | - / - / - | 40.6 / 24.8 / 36.2 | 88.3 / 95.1 / 96.6 | 1425 / 481 / 807 | 0.0 / 0.0 / 0.0 | 1 / none / 1,4 | met / met / met |
| `neighbour-dark` | 1659 / 1761 / 1830 | 1604 to 1969 | 0.99 | 84 / 79 / 81 | 0 / 0 / 0 | 97.7 / 100 / 100 | 48.1 / 49.5 / 45.3 | - / - / - | 716 / 492 / 545 | 0.6 / 0.5 / 0.5 | 4 / none / none | **missed** / met / met |
| `one-double` | 899 / 1054 / 940 | 941 to 1152 | 0.90 | 82 / 85 / 78 | 36.4 / 33.6 / 20.8 | 100 / - / - | 39.5 / 33.6 / 23.9 | 90.1 / 80.6 / 62 | 728 / 763 / 1302 | 0.0 / 0.0 / 0.0 | none / none / 1 | met / **missed** / **missed** |
| `one-overload-video` | 623 / 680 / 786 | 758 to 820 | 0.86 | 82 / 87 / 78 | 100 / 100 / 76 | 100 / - / - | 100 / 100 / 100 | 100 / 100 / 96.5 | 109 / 127 / 276 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `sites-dark` | 1833 / 1834 / 1935 | 1613 to 1829 | 1.07 | 48 / 48 / 52 | 3.7 / 2.2 / 11.1 | 100 / 100 / 100 | 50.8 / 50.8 / 56.7 | - / - / - | 318 / 303 / 302 | 0.2 / 0.2 / 0.2 | none / none / none | met / met / met |
| `sites-restart` | 1765 / 1953 / 2066 | 1675 to 1883 | 1.10 | 50 / 51 / 52 | 6.7 / 1.2 / 0.4 | 100 / 100 / 100 | 61.6 / 58.4 / 53.4 | 98.2 / 98.1 / 95.6 | 285 / 250 / 618 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `three-crash` | 2061 / 2132 / 2061 | 1806 to 1956 | 1.10 | 66 / 68 / 64 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 165 / 159 / 163 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `three-crash-webrtc-video` | 1113 / 1023 / 1184 | 1090 to 1185 | 0.98 | 64 / 58 / 66 | 70.7 / 89.2 / 83 | 100 / 100 / 100 | 91 / 97 / 95.2 | - / - / - | 172 / 169 / 204 | 0.2 / 0.2 / 0.2 | none / none / none | **missed** / **missed** / **missed** |
| `three-hiccup` | 1996 / 2079 / 2021 | 1758 to 1939 | 1.09 | 63 / 65 / 61 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 160 / 161 / 153 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash` | 957 / 996 / 998 | 899 to 1056 | 1.02 | 49 / 50 / 50 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 160 / 170 / 158 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash-video` | 584 / 640 / 636 | 669 to 735 | 0.91 | 46 / 47 / 49 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 129 / 164 / 188 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash-webrtc` | 697 / 768 / 684 | 743 to 802 | 0.90 | 50 / 52 / 48 | 100 / 29.1 / 97 | 100 / 100 / 100 | 100 / 64.1 / 98.5 | - / - / - | 141 / 273 / 160 | 0.1 / 0.3 / 0.1 | none / none / none | met / **missed** / **missed** |
| `two-crash-webrtc-video` | 508 / 515 / 498 | 557 to 632 | 0.85 | 48 / 52 / 46 | 96.4 / 97.4 / 95.6 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 135 / 138 / 137 | 0.1 / 0.1 / 0.1 | none / none / none | **missed** / **missed** / **missed** |
| `two-hiccup` | 987 / 975 / 922 | 957 to 1011 | 0.99 | 47 / 47 / 48 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 176 / 131 / 167 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-hiccup-video` | 640 / 606 / 573 | 637 to 726 | 0.89 | 51 / 48 / 44 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 173 / 178 / 133 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-hiccup-webrtc` | 709 / 736 / 655 | 707 to 818 | 0.93 | 48 / 49 / 47 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 118 / 145 / 162 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-isolate` | 961 / 958 / 948 | 944 to 1049 | 0.96 | 46 / 46 / 50 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 159 / 125 / 184 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-isolate-webrtc` | 678 / 694 / 676 | 750 to 902 | 0.82 | 45 / 51 / 52 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 131 / 127 / 112 | 0.1 / 0.1 / 0.1 | none / none / none | met / met / met |
| `two-pause` | 1009 / 1049 / 971 | 970 to 1086 | 0.98 | 42 / 53 / 47 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 160 / 179 / 159 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-pause-webrtc` | 708 / 735 / 718 | 680 to 909 | 0.90 | 44 / 53 / 48 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 98.7 / 98.9 / 98.7 | 131 / 109 / 136 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-surge` | 971 / 1027 / 1033 | 960 to 996 | 1.05 | 47 / 48 / 47 | - / - / - | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | - / - / - | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
