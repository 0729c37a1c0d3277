# Peak load after the wrong answers were mended

Did the fixes, the one record for a stock party, or the truer `busy` cost calls? Each candidate ran in turn with `6a4c57e6`, by `meshline bench peak --parallel` with these three rows, on 32 EPYC cores.

| | row | calls, `6a4c57e6` | calls, candidate | usable of those hit, %: before | after |
|---|---|---|---|---|---|
| `2651a879`, with the old `busy` | `two-crash` | 1,074, 980, 833 | 971, 979, 919 | 100 in all | 100 in all |
| | `two-crash-webrtc` | 875, 757, 710 | 564, 712, 755 | 100 in all | 100 in all |
| | `two-crash-webrtc-video` | 603, 535, 425 | 534, 523, 496 | 99, 99.2, 99.5 | 98.4, 98.1, 96.5 |
| `75b2047c`, with the new | `two-crash` | 960, 1,003, 951, 989, 966 | 863, 822, 903, 843, 929 | 100 in all | 100 in all |
| | `two-crash-webrtc` | 734, 747, 689, 746, 646 | 721, 647, 596, 666, 656 | 100 in all | 100 in all |
| | `two-crash-webrtc-video` | 502, 504, 479, 532, 472 | 463, 457, 446, 465, 445 | 97.2, 98, 98, 98.7, 97.8 | 98.6, 99, 99.5, 95.6, 99 |

In the first three pairs the machine waited 12 to 21 s for its host in four runs of six, among them all of the candidate's. In the other five it waited under half a second.

**A relay now admits a tenth fewer calls.** With the old `busy` the medians were 0 to 6% lower, well within the noise, so most of that is probably the kernel's receiving, which `busy` now counts.
That change alone had cost 4% in the row with video. It was not run alone in the other two.

**A wrong guess.** The first three pairs made us look for a regression in video. Six seeds of the row in the simulator gave the same usable shares for both programs, and the five later pairs went the other way.

## After the cheaper packet

These are runs of `46cde0e6`, in turn with `6a4c57e6`. They show no gain. The host took cores in five runs of the six, so a difference of a quarter may be noise. Only `two-crash-webrtc` was run again, four times on a quiet host.

| row | calls admitted | before | usable of those hit, % | before |
|---|---|---|---|---|
| `two-crash` | 773, 709, 752 | 704, 699, 949 | 100 in all | 100 in all |
| `two-crash-webrtc` | 684, 669, 653, 661 | 771, 644, 714, 621 | 100 in all | 100 in all |
| `two-crash-webrtc-video` | 421, 393, 446 | 368, 354, 462 | 98.5, 98.9, 100 | 98.9, 94.7, 97.7 |

[The manual](../../docs/test/performance.md#failures-at-peak-load) has the later runs of `f72fc086`. Our limit of 110 s for each cut off the row with video in all six, and one run of `6a4c57e6`'s WebRTC row.
