# Failures at peak load, before and after the redesign

We compared `28dba6cc` (old: the released `61ee3f41` with this benchmark) with `061a7bd1` (new: the redesign of overload and takeover) on 32 quiet cores. The two commits ran in turn, three times each, with seeds 1 to 3. The command was `meshline bench peak --parallel`, whose rows and aims are in [performance](../../docs/test/performance.md).

Figures are in the order of the seeds. `hit`, `others` and `audio` are percent usable: of the calls hit, of the others, and of all by audio alone. `delivered` is percent of packets during the fault, and `clean` is seconds after it until loss stayed under 0.1%. A dash means no such calls. The ratio is of median calls admitted, new over old.

| row | old calls | old figures | old verdicts | new calls | new figures | new verdicts | ratio |
|---|---|---|---|---|---|---|---|
| `eight-crash` | 5,062 to 5,302 | hit 0 / 0 / 0; others 0 / 0 / 0 | invalid, invalid, invalid | 4,323 to 4,893 | hit 100 / 100 / 0; others 100 / 100 / 82 | met, met, missed | 0.88 |
| `eight-hiccup` | 5,142 to 5,355 | hit 0 / 0 / 0; others 0 / 0 / 0 | invalid, invalid, invalid | 3,980 to 4,682 | hit 100 / 85.5 / 100; others 100 / 98.9 / 100 | met, missed, met | 0.88 |
| `gateway-crash` | 1,659 to 1,739 | hit 0.1 / 0 / 0; others 7.3 / 0 / 0 | missed, invalid, invalid | 1,142 to 1,450 | hit 100 / 100 / 100; others 100 / 100 / 100 | met, met, met | 0.75 |
| `gateway-crash-webrtc-video` | 920 to 987 | hit 0 / 0 / 0; others 0 / 0.3 / 1.2 | missed, missed, missed | 702 to 855 | hit 100 / 100 / 100; others 100 / - / - | met, met, met | 0.79 |
| `lanes-crash` | 1,824 to 2,003 | hit 0 / 0.5 / 0; others 1 / 13.9 / 1.6 | missed, missed, missed | 1,459 to 1,732 | hit 100 / 100 / 100; others 100 / 100 / 100 | met, met, met | 0.83 |
| `lanes-hiccup` | 1,833 to 1,995 | hit 0.8 / 2.9 / 11.2; others 4.6 / 1 / 7.6 | missed, missed, missed | 1,537 to 1,631 | hit 49.9 / 100 / 61.9; others 100 / 100 / 99.2 | missed, met, missed | 0.83 |
| `link-cut` | 1,474 to 1,595 | hit 0 / 0 / 0; others 0 / 0 / 0 | missed, missed, missed | 1,125 to 1,319 | hit 100 / 100 / 100; others - / 100 / 100 | met, met, met | 0.77 |
| `link-cut-webrtc-video` | 876 to 912 | hit 0 / 0 / 0; others 2.5 / - / 0 | missed, missed, missed | 742 to 798 | hit 100 / 100 / 100; others - / 100 / - | met, met, met | 0.84 |
| `lone-hiccup` | 1,423 to 1,474 | clean never / never / never | missed, missed, missed | 1,124 to 1,215 | clean 0.9 / 0.4 / 0.7 | met, met, met | 0.79 |
| `lone-pause` | 1,428 to 1,534 | clean never / never / never | missed, missed, missed | 1,049 to 1,192 | clean 2.2 / 0.1 / 5.8 | missed, met, missed | 0.71 |
| `lone-theft` | 1,464 to 1,640 | clean never / never / never | missed, missed, missed | 1,078 to 1,113 | clean 0.0 / 7.2 / 0.5 | met, missed, met | 0.67 |
| `neighbour-dark` | 1,604 to 1,969 | others 0 / 0 / 0 | missed, missed, missed | 1,150 to 1,477 | others 100 / 90 / 100 | met, missed, met | 0.78 |
| `one-double` | 941 to 1,152 | delivered 36.3 / 36.5 / 30.9; audio 0 / 0 / 0; clean never / never / never | missed, missed, missed | 642 to 834 | delivered 38.1 / 39.8 / 40.4; audio 24.1 / 23.6 / 2.3; clean 0.6 / 0.4 / 0.3 | missed, missed, missed | 0.76 |
| `one-overload-video` | 758 to 820 | audio 0 / 0 / 0; clean never / never / never | missed, missed, missed | 494 to 604 | audio 58.6 / 64.3 / 75.3; clean 0.3 / 0.2 / 0.0 | missed, missed, missed | 0.76 |
| `sites-dark` | 1,613 to 1,829 | others 0 / 0 / 0 | missed, missed, missed | 1,352 to 1,599 | others 74.8 / 68.5 / 100 | missed, missed, met | 0.78 |
| `sites-restart` | 1,675 to 1,883 | others 12.5 / 6.6 / 8.8 | missed, missed, missed | 1,485 to 1,643 | others 100 / 77.8 / 73.1 | met, missed, missed | 0.96 |
| `three-crash` | 1,806 to 1,956 | hit 0 / 1.8 / 0; others 0.4 / 7.3 / 0.3 | missed, missed, missed | 1,388 to 1,579 | hit 48.6 / 47.6 / 70.5; others 91.3 / 99.9 / 100 | missed, missed, missed | 0.82 |
| `three-crash-webrtc-video` | 1,090 to 1,185 | hit 0 / 0 / 0; others 0 / 0 / 0 | missed, missed, missed | 857 to 990 | hit 32 / 0 / 6.2; others 71.5 / 7.8 / 22.7 | missed, missed, missed | 0.73 |
| `three-hiccup` | 1,758 to 1,939 | hit 0 / 0 / 0; others 0 / 0 / 0.2 | missed, missed, missed | 1,221 to 1,688 | hit 100 / 52 / 55; others 100 / 100 / 92.4 | met, missed, missed | 0.84 |
| `two-crash` | 899 to 1,056 | hit 1.4 / 0.2 / 0.4; others 3.8 / 4.3 / 0.6 | missed, missed, missed | 766 to 900 | hit 84.2 / 100 / 100; others 100 / 100 / 100 | missed, met, met | 0.86 |
| `two-crash-video` | 669 to 735 | hit 0.7 / 0 / 0; others 12.2 / 3.3 / 1.3 | missed, missed, missed | 512 to 558 | hit 93.3 / 74.7 / 100; others 100 / 78.5 / 100 | missed, missed, met | 0.77 |
| `two-crash-webrtc` | 743 to 802 | hit 0 / 42 / 0; others 4.3 / 100 / 2.7 | missed, missed, missed | 587 to 665 | hit 100 / 100 / 100; others 100 / 100 / 100 | met, met, met | 0.78 |
| `two-crash-webrtc-video` | 557 to 632 | hit 0 / 0 / 4.6; others 76.6 / 9.4 / 76.1 | missed, missed, missed | 425 to 479 | hit 95.3 / 96.2 / 97.4; others 100 / 100 / 100 | missed, missed, missed | 0.80 |
| `two-hiccup` | 957 to 1,011 | hit 12.5 / 100 / 45.6; others 19.2 / 99.8 / 48.6 | missed, missed, missed | 755 to 782 | hit 13.7 / 100 / 100; others 100 / 100 / 100 | missed, met, met | 0.77 |
| `two-hiccup-video` | 637 to 726 | hit 44.2 / 13.6 / 97.4; others 49.3 / 19.3 / 98.7 | missed, missed, missed | 522 to 592 | hit 95.6 / 100 / 100; others 100 / 100 / 100 | missed, met, met | 0.82 |
| `two-hiccup-webrtc` | 707 to 818 | hit 14.8 / 85.7 / 0.2; others 0.4 / 98.3 / 0 | missed, missed, missed | 562 to 607 | hit 100 / 100 / 100; others 100 / 100 / 100 | met, met, met | 0.72 |
| `two-isolate` | 944 to 1,049 | hit 0 / 4.6 / 0; others 2 / 42.1 / 9.6 | missed, missed, missed | 735 to 818 | hit 100 / 100 / 100; others 100 / 100 / 100 | met, met, met | 0.75 |
| `two-isolate-webrtc` | 750 to 902 | hit 25.5 / 30.4 / 0; others 100 / 100 / 5 | missed, missed, missed | 561 to 586 | hit 100 / 100 / 100; others 100 / 100 / 100 | met, met, met | 0.73 |
| `two-pause` | 970 to 1,086 | hit 0 / 0 / 6.3; others 3.1 / 3.8 / 89.7 | missed, missed, missed | 737 to 845 | hit 91.5 / 33.1 / 100; others 100 / 100 / 100 | missed, missed, met | 0.81 |
| `two-pause-webrtc` | 680 to 909 | hit 0 / 0 / 31; others 0 / 4 / 100 | missed, missed, missed | 556 to 573 | hit 100 / 100 / 100; others 100 / 100 / 100 | met, met, met | 0.81 |
| `two-surge` | 960 to 996 | others 100 / 100 / 100 | met, met, met | 757 to 850 | others 100 / 100 / 100 | met, met, met | 0.82 |

## Calls admitted

**The new version admits fewer calls in every row:** 0.79 times as many in the median row, and from 0.67 to 0.96. So each version was tested at its own peak, and these runs don't separate the gain of admitting fewer calls from that of the other changes.

## Aims met

Of 93 runs, the old version met its aim in 3, and the new in 57.

- Three times of three, old, 1 of 31 rows: `two-surge`.
- Three times of three, new, 12 of 31 rows: `gateway-crash`, `gateway-crash-webrtc-video`, `lanes-crash`, `link-cut`, `link-cut-webrtc-video`, `lone-hiccup`, `two-crash-webrtc`, `two-hiccup-webrtc`, `two-isolate`, `two-isolate-webrtc`, `two-pause-webrtc`, `two-surge`.

`lone-hiccup` aims only to be clean within 1 s. Of its calls hit, 6.3 / 45.4 / 0% stayed usable.

## Aims still missed

Unless another is given, the aim is 99% of the calls hit and 99.9% of the others, with all promises held. A hiccup or pause must also be clean within 1 s.

Never met, 5 rows:

- `one-double`: delivered 38.1 / 39.8 / 40.4; audio 24.1 / 23.6 / 2.3; clean 0.6 / 0.4 / 0.3. The aim is that 70% of what it could carry arrives, to whole calls, and 1 s.
- `one-overload-video`: audio 58.6 / 64.3 / 75.3; clean 0.3 / 0.2 / 0.0. The aim is 95% by audio, and 1 s.
- `three-crash`: hit 48.6 / 47.6 / 70.5; others 91.3 / 99.9 / 100.
- `three-crash-webrtc-video`: hit 32 / 0 / 6.2; others 71.5 / 7.8 / 22.7.
- `two-crash-webrtc-video`: hit 95.3 / 96.2 / 97.4; others 100 / 100 / 100.

Met once, 7 rows:

- `lanes-hiccup`: hit 49.9 / 100 / 61.9; others 100 / 100 / 99.2; clean 0.7 / 0.0 / 0.6.
- `lone-pause`: clean 2.2 / 0.1 / 5.8. The aim is 1 s.
- `sites-dark`: others 74.8 / 68.5 / 100. The aim is 99%.
- `sites-restart`: others 100 / 77.8 / 73.1. The aim is 99%.
- `three-hiccup`: hit 100 / 52 / 55; others 100 / 100 / 92.4; clean 0.0 / 6.8 / 0.6.
- `two-crash-video`: hit 93.3 / 74.7 / 100; others 100 / 78.5 / 100.
- `two-pause`: hit 91.5 / 33.1 / 100; others 100 / 100 / 100.

Met twice, 7 rows:

- `eight-crash`: hit 100 / 100 / 0; others 100 / 100 / 82.
- `eight-hiccup`: hit 100 / 85.5 / 100; others 100 / 98.9 / 100; clean 0.0 / 3.5 / 0.0.
- `lone-theft`: clean 0.0 / 7.2 / 0.5. The aim is 1 s.
- `neighbour-dark`: others 100 / 90 / 100. The aim is 99%.
- `two-crash`: hit 84.2 / 100 / 100; others 100 / 100 / 100.
- `two-hiccup`: hit 13.7 / 100 / 100; others 100 / 100 / 100; clean 0.6 / 0.0 / 0.0.
- `two-hiccup-video`: hit 95.6 / 100 / 100; others 100 / 100 / 100; clean 0.1 / 0.0 / 0.0.

## Invalid runs

8 runs of the old version were invalid, and prove nothing: `eight-crash` with seeds 1, 2, 3; `eight-hiccup` with seeds 1, 2, 3; `gateway-crash` with seeds 2, 3. The reasons were not kept. No run of the new version was invalid, and no run of either was short of its peak.

The machine was less quiet for the new version's third seed: its cores waited 71 s in all for the host, against 4 to 13 s in the other five. The one miss of `eight-crash` came then. We don't know whether that was the cause, and it counts as a miss.

## Promises

Promises 2 and 3 never broke, in either version.

- Promise 1 broke in 56 of the old version's 85 valid runs, and in 18 of the new version's 93: `eight-crash` (1), `lone-pause` (3), `lone-theft` (3), `neighbour-dark` (3), `one-double` (3), `one-overload-video` (2), `three-crash-webrtc-video` (3).
- Promise 4 broke in 76 of the old version's 85 valid runs, and in 21 of the new version's 93: `eight-crash` (1), `eight-hiccup` (1), `lanes-hiccup` (1), `lone-pause` (1), `lone-theft` (1), `neighbour-dark` (1), `one-double` (1), `one-overload-video` (2), `sites-dark` (2), `sites-restart` (2), `three-crash` (2), `three-crash-webrtc-video` (3), `three-hiccup` (2), `two-crash-video` (1).
