# Failures at peak load, at 0.2.0

We ran `meshline bench peak --parallel` on `ce2f9793` with seeds 41 to 43, on 32 AMD EPYC cores. Its rows, aims and columns are in [performance](../../docs/test/performance.md#failures-at-peak-load).
It follows [own calls before guests, and more slack at a lone relay](../decisions/admission/own-calls-before-guests.md), among other changes.

**The versions were not timed in turn.** The figures of the released [`61ee3f41`](peak-load-before-and-after.md) and of [`87235146`](peak-load-with-bids-at-once.md) are from other machines, with other seeds. A faster or slower host would move every ratio here.

The cores waited 8, 7 and 23 s in all for the host, against 119, 190 and 10 s for `87235146`. So some of the gain may be a quieter host's.

| | `61ee3f41` | `87235146` | `ce2f9793` |
|---|---|---|---|
| rows that met their aim three times, of 31 | 1 | 28 | 30 |
| runs that met it, of 93 | 3 | 86 | 90 |
| runs invalid or short of their peak | 8 | 0 | 0 |

## The aim still missed

`two-crash-webrtc-video` kept 98.8, 97.1 and 96.9% of the calls hit usable, against an aim of 99%. All kept usable audio, and all other calls stayed usable.

A row can meet its aim and still degrade calls. The `lone` rows aim only to be clean within 1 s, and the `dark` and `restart` rows only to spare the neighbour's calls.

## Calls admitted

The median row admits 0.91 times as many calls as `61ee3f41`, where `87235146` admitted 0.97. The worst is `gateway-crash` with 0.68, and the best `eight-hiccup` with 1.19. 23 rows are under 1.

A ratio is the new median over the middle of the old range. Against the top of each range the median row has 0.86 and the worst 0.66. Against the bottom the median row has 0.98.
Against the medians of `87235146` the median row has 0.98.

## What got better

| row | usable, % | `87235146` | `ce2f9793` |
|---|---|---|---|
| `neighbour-dark`, which now meets its aim | of the neighbour's own calls | 61.7 / 100 / 100 | 100 / 100 / 100 |
| `three-crash-webrtc-video`, which now meets it with nothing to spare | of those hit | 98.5 / 97.6 / 98.5 | 99.1 / 99.1 / 99 |
| `lone-hiccup` | of those hit | 4.2 / 0 / 0 | 62.8 / 100 / 85.7 |
| `lone-pause` | of those hit | 0.4 / 1.4 / 0 | 75.3 / 91.5 / 100 |
| `lone-theft` | of those hit | 40.7 / 57.9 / 0 | 72.3 / 55.3 / 53 |

One run broke a promise, against six.

## What got worse

- **Lone relays admit a fifth to a quarter fewer audio calls.** `gateway-crash`, `link-cut`, `neighbour-dark`, `one-double` and the three `lone` rows admit 0.73 to 0.81 of what `87235146` did.
  The added slack was expected to cost a fifth. `gateway-crash` and `link-cut` kept every call without it.
- **`sites-restart` keeps 9.4, 0.3 and 0.1% of the calls hit.** `87235146` kept 99.8, 41.5 and 100%. The longest gap rose from 175 to 335 ms, to 289 to 643 ms.
- **`sites-dark` keeps 0.6, 1.8 and 0.7% of the calls hit.** `87235146` kept 52.2, 51 and 8%.
  Neither row's aim counts those calls. The guests' queue may be the cause, since it puts them behind the neighbour's own. That was not traced.
- `two-crash-webrtc-video` has a median of 97.1% against 98.1%, and `two-isolate-webrtc` admits 0.86 of the calls that it did. Neither was traced.

## Promises

Promise 1 broke in one run: `one-double` (seed 41), with a gap of 1,189 ms. The other three never broke.

## Every run

Figures are in the order of the seeds. A dash means that the figure does not apply.

| row | calls | `61ee3f41` | ratio | busy | hit | others | audio | deliv | gap | clean | promises broken | aim |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `eight-crash` | 5969 / 6042 / 5854 | 5062 to 5302 | 1.15 | 81 / 81 / 80 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 122 / 159 / 160 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `eight-hiccup` | 6230 / 6450 / 6033 | 5142 to 5355 | 1.19 | 85 / 82 / 80 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 99.8 / 99.9 / 99.9 | 160 / 129 / 162 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `gateway-crash` | 1155 / 1309 / 1139 | 1659 to 1739 | 0.68 | 70 / 66 / 65 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 71 / 69 / 72 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `gateway-crash-webrtc-video` | 858 / 832 / 763 | 920 to 987 | 0.87 | 76 / 79 / 82 | 100 / 100 / 100 | 100 / 100 / - | 100 / 100 / 100 | - / - / - | 113 / 117 / 107 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lanes-crash` | 1918 / 2093 / 2002 | 1824 to 2003 | 1.05 | 51 / 49 / 55 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 160 / 159 / 161 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lanes-hiccup` | 1913 / 1922 / 1958 | 1833 to 1995 | 1.00 | 52 / 52 / 50 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 162 / 162 / 140 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `link-cut` | 1247 / 1322 / 1155 | 1474 to 1595 | 0.81 | 65 / 70 / 65 | 100 / 100 / 100 | 100 / - / 100 | 100 / 100 / 100 | - / - / - | 89 / 98 / 73 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `link-cut-webrtc-video` | 788 / 731 / 651 | 876 to 912 | 0.82 | 75 / 78 / 78 | 100 / 100 / 100 | - / - / 100 | 100 / 100 / 100 | - / - / - | 124 / 123 / 135 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lone-hiccup` | 1152 / 1173 / 1346 | 1423 to 1474 | 0.81 | 66 / 67 / 78 | 62.8 / 100 / 85.7 | - / - / 100 | 63.5 / 100 / 85.7 | 100 / 100 / 100 | 266 / 166 / 226 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lone-pause` | 1356 / 1151 / 1179 | 1428 to 1534 | 0.80 | 74 / 75 / 74 | 75.3 / 91.5 / 100 | - / - / 100 | 75.6 / 92.6 / 100 | 100 / 100 / 100 | 246 / 225 / 199 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `lone-theft` | 1135 / 1340 / 1215 | 1464 to 1640 | 0.78 | 66 / 72 / 74 | 72.3 / 55.3 / 53 | 100 / - / 100 | 75.3 / 55.3 / 53.1 | 98.7 / 98.6 / 98.8 | 448 / 414 / 294 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `neighbour-dark` | 1321 / 1496 / 1622 | 1604 to 1969 | 0.84 | 70 / 76 / 82 | 0 / 0 / 25.1 | 100 / 100 / 100 | 50.3 / 49 / 61.4 | - / - / - | 512 / 678 / 333 | 0.5 / 2.4 / 0.0 | none / none / none | met / met / met |
| `one-double` | 833 / 859 / 751 | 941 to 1152 | 0.80 | 73 / 81 / 73 | 45.3 / 40.8 / 50 | - / - / - | 45.3 / 40.8 / 50 | 69 / 89.2 / 90.3 | 1189 / 548 / 589 | 0.1 / 0.0 / 0.0 | 1 / none / none | met / met / met |
| `one-overload-video` | 678 / 671 / 665 | 758 to 820 | 0.85 | 80 / 78 / 82 | 77.2 / 100 / 100 | - / 100 / - | 100 / 100 / 100 | 99.3 / 100 / 100 | 139 / 121 / 116 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `sites-dark` | 1814 / 1948 / 2053 | 1613 to 1829 | 1.13 | 52 / 48 / 53 | 0.6 / 1.8 / 0.7 | 100 / 100 / 100 | 49.8 / 50.7 / 49 | - / - / - | 352 / 288 / 478 | 0.3 / 0.2 / 0.3 | none / none / none | met / met / met |
| `sites-restart` | 1768 / 2003 / 1929 | 1675 to 1883 | 1.08 | 51 / 52 / 54 | 9.4 / 0.3 / 0.1 | 100 / 100 / 100 | 60 / 52.9 / 54.3 | 98.1 / 97.6 / 94.8 | 289 / 473 / 643 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `three-crash` | 1973 / 1962 / 2030 | 1806 to 1956 | 1.05 | 68 / 65 / 67 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 161 / 148 / 166 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `three-crash-webrtc-video` | 1023 / 1082 / 996 | 1090 to 1185 | 0.90 | 70 / 66 / 62 | 99.1 / 99.1 / 99 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 138 / 131 / 132 | 0.1 / 0.1 / 0.1 | none / none / none | met / met / met |
| `three-hiccup` | 1960 / 1942 / 1894 | 1758 to 1939 | 1.05 | 67 / 61 / 64 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 98.8 / 100 / 100 | 161 / 145 / 129 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash` | 958 / 1010 / 946 | 899 to 1056 | 0.98 | 46 / 50 / 47 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 144 / 180 / 161 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash-video` | 612 / 611 / 605 | 669 to 735 | 0.87 | 49 / 52 / 48 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 156 / 188 / 200 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-crash-webrtc` | 730 / 750 / 631 | 743 to 802 | 0.94 | 50 / 41 / 47 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 103 / 110 / 106 | 0.1 / 0.1 / 0.1 | none / none / none | met / met / met |
| `two-crash-webrtc-video` | 541 / 547 / 533 | 557 to 632 | 0.91 | 48 / 48 / 52 | 98.8 / 97.1 / 96.9 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 115 / 128 / 141 | 0.1 / 0.1 / 0.1 | none / none / none | **missed** / **missed** / **missed** |
| `two-hiccup` | 913 / 1036 / 967 | 957 to 1011 | 0.98 | 51 / 55 / 51 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 98.9 / 100 | 161 / 160 / 186 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-hiccup-video` | 601 / 582 / 584 | 637 to 726 | 0.86 | 44 / 47 / 47 | 100 / 100 / 99.6 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 96.7 / 97.5 | 120 / 175 / 202 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-hiccup-webrtc` | 729 / 726 / 606 | 707 to 818 | 0.95 | 45 / 54 / 51 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 99.9 / 100 / 100 | 130 / 147 / 135 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-isolate` | 955 / 947 / 931 | 944 to 1049 | 0.95 | 50 / 47 / 50 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 148 / 161 / 162 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-isolate-webrtc` | 652 / 681 / 631 | 750 to 902 | 0.79 | 46 / 46 / 45 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | 108 / 110 / 130 | 0.1 / 0.1 / 0.1 | none / none / none | met / met / met |
| `two-pause` | 980 / 1028 / 844 | 970 to 1086 | 0.95 | 51 / 49 / 45 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 157 / 125 / 153 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-pause-webrtc` | 671 / 697 / 651 | 680 to 909 | 0.84 | 46 / 46 / 49 | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 99.1 / 99.1 / 99.1 | 137 / 131 / 94 | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
| `two-surge` | 975 / 967 / 887 | 960 to 996 | 0.99 | 50 / 48 / 47 | - / - / - | 100 / 100 / 100 | 100 / 100 / 100 | - / - / - | - / - / - | 0.0 / 0.0 / 0.0 | none / none / none | met / met / met |
