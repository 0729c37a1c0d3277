# A beat that fills a turn

Code: `daemon/lanes/beat.rs`. It follows [a longer beat under load](a-longer-beat-under-load.md), which was taken back. [The beat now slows later](delay-only-where-it-buys-calls.md) than this entry says.

## The problem

Since `busy` [counts the kernel's receiving](../admission/counting-the-kernels-receiving.md), a site of two admitted 7% fewer of the library's calls than `6a4c57e6`, and as many by WebRTC. A tester's rough trial had admitted 1.75 times as many.

At the load where it refuses calls, a lane woke about once a millisecond, for 40 datagrams. With WebRTC audio it was then 44% busy, and 70% with twice the calls. So about 18 of the 44 points did not grow with the calls, while admission takes that part to be 5.

## What the trial had

| | the trial | the product, before this | worth |
|---|---|---|---|
| the beat | 4 ms | about 1 ms | 1.17 |
| the kernel's receiving in `busy` | not counted | counted | 1.05 to 1.12 |
| a packet's own work | a cache that skipped leases, meters and the shaper: 1.19 | every rule, on a better layout: 1.08 | 1.10 |
| heartbeats | every 2 s | six a second | 1.03 |
| together | | | 1.39 to 1.49 |

With the product's own 1.08 that is 1.5 to 1.6. The trial's three pairs ranged from 1.27 to 2.06 for audio, on a crowded Xeon. Only the first row can be had without giving up a rule or a reserve.

## Each change by itself

One build had switches: the commit "Trial: switches for the beat and the reserve", which is not on the main line. It ran `meshline bench peak ROW --calls N` on 32 EPYC cores, four rows at once, in a shuffled order.
The beats reach their length at 20% busy, and had no limit on a turn. All 72 runs were valid and kept every promise. Every audio call that was hit stayed usable.

| | `two-crash` | `-webrtc` | `-webrtc-video` | usable there, % |
|---|---|---|---|---|
| as it was | 745, 817, 824, 841 | 593, 596, 621, 649 | 497, 523, 533, 537 | 98.8, 98.8, 98.9, 99.6 |
| the kernel's receiving left out | 841, 857, 869, 928 | 621, 665, 694, 739 | 527, 536, 546, 566 | 98.8, 98.9, 98.9, 99.2 |
| 1.4 ms | 787, 834, 907, 915 | 622, 630, 634, 669 | 509, 512, 524, 572 | 98.2, 98.3, 98.8, 99.6 |
| 2.5 ms | 896, 902, 919, 936 | 590, 687, 703, 708 | 548, 553, 561, 576 | 98.6, 98.9, 99.2, 99.2 |
| 4 ms | 933, 949, 964, 991 | 700, 709, 716, 717 | 505, 576, 578, 594 | **97.6,** 98, 98.6, 98.6 |
| 4 ms, but 1.4 while overloaded or standing in | 915, 952, 1,028, 1,093 | 618, 667, 767, 777 | 583, 594, 606, 632 | 98, 98, 98.3, 98.6 |

So 4 ms gains 1.17 for audio and costs it nothing. With video it gains 1.1, and costs half a point of the calls hit: a stream may lose 1%, and the gap at a crash is just about that long. Hurrying in trouble does not mend it.

## The choice

**The beat slows to 4 ms as a lane gets busy, until a turn is full, and a turn is measured in bytes.** It holds 240 datagrams of audio, or 37 full ones, where it held 40 of any size.

| load | beat before | now, by arithmetic |
|---|---|---|
| under 7% busy | 1.4 ms | the same |
| audio, where a site of two refuses calls | about 1 | 4 |
| the survivor of that site, or a lane of a large one | 0.5 | about 2.4 |
| mixed calls, in a site of two | 0.7 | about 1.5 |
| video alone, or busy transit | 0.5 | the same |

One rule does all that, with no mode for trouble. A failover's chores now keep their own pace of 1 ms, whatever the beat.

A turn also takes no more than a quarter of the socket's buffer. **With Linux's default `net.core.rmem_max` that is 46 datagrams, so there is no gain.** The package raises it.

A turn of 80,000 bytes, with 200 for each datagram's overhead, was tried first. That is the same for audio, and about 2.1 ms for mixed calls. It ran in turn with `6a4c57e6`:

| | calls admitted | `6a4c57e6` | times | usable of those hit, % | `6a4c57e6` |
|---|---|---|---|---|---|
| `two-crash` | 945, 973, 1,007 | 875, 882, 892 | 1.10 | 100 in all | 100 in all |
| `two-crash-webrtc` | 673, 707, 732 | 586, 648, 665 | 1.09 | 100 in all | 100 in all |
| `two-crash-webrtc-video` | 528, 542, 545 | 483, 504, 512 | 1.08 | **97.8, 97.9, 98.5** | 98.4, 98.7, 99.5 |

That last row is why the turn was made smaller. **The smaller turn was not run in these rows.** It should give video about the figures of 1.4 ms above. These ran in turn with the old beat, in the same build:

| | calls admitted | old beat | usable of those hit, % | old beat |
|---|---|---|---|---|
| `two-hiccup` | 928, 973, 985 | 777, 819, 826 | 100 in all | 100 in all |
| `two-isolate-webrtc` | 654, 657, 727 | 568, 576, 614 | 100 in all | 100 in all |
| `two-crash-video` | 591, 592, 667 | 539, 561, 581 | 100 in all | 100 in all |
| `two-crash-turn` | 546, 547, 594 | 443, 453, 528 | 0: they die with their server | 0 |
| `three-crash-webrtc-video` | 974, 997, 1,033 | 916, 939, 1,000 | 96.4, 96.8, 99.4 | 96.3, 97.2, 99.7 |
| `gateway-crash` | 1,200, 1,234, 1,336 | 1,105, 1,145, 1,160 | 100 in all | 100 in all |
| `link-cut-webrtc-video` | 721, 726, 736 | 614, 657, 660 | 100 in all | 100 in all |
| `one-overload-video` | 537, 561, 589 | 535, 547, 572 | **76.4,** 100, 100 | 100 in all |
| `one-double` | 778, 778, 790 | 692, 726, 756 | **22.4,** 45.4, 46.7 | 44.9, 45.8, 45.8 |

One run of `one-double` broke promise 1 with each beat. Both of the last rows have had such low runs [before](../../experiments/peak-load-with-the-flow-table.md).

## What it costs

- A packet waits 2 ms on average at a busy relay with audio, and not 0.5. The aim for p99 through two edges is now 12 ms, and not 3.
- The calls that a core can carry at its limit are the same. The gain is in what was kept in reserve: the survivor of a site of two settles at 77 to 82% with WebRTC audio, where it did at 68 to 76.
- The simulator's lanes still have no beat. When they had one of 2.5 to 4 ms, [a world of overload with video](a-longer-beat-under-load.md#what-the-simulator-found) made audio late on one seed in ten, and with 1.4 ms on none. Mixed calls now get about 1.5. That model was not run again.

## Where the time goes now

An edge with 500 audio calls, in `meshline bench relay --io loopback --calls 500`. Each column is one profile of 3 s, of the optimised debug build on a crowded host.

| share of the relay's time, % | WebRTC | the library | [TURN on TCP](the-other-ways-in.md), 200 calls |
|---|---|---|---|
| kernel: sending, which on loopback includes delivery | 37 | 40 | 28 |
| kernel: reading | 10 | 12 | 9 |
| kernel: waking, polling and the rest | 3 | 3 | 9 |
| AES-GCM | 1 | 4 | not counted apart |
| our code and its libraries | 49 | 41 | 54 |
| **µs for a packet at one relay** | **7.0** | **6.1** | **18.7** |
| times the roofline, which is sending, reading and the cipher | 2.1 | 1.8 | 2.7 |
| delay through two edges, ms: median; slowest 1% | 5.7; 11.8 | 6.9; 15.7 | 8.6; 17.7 |

Waking is no longer worth mending on UDP. What is left is a system call for each packet to a stock client, and a flat profile. The p99 of 12 ms is still to be shown on a quiet machine.

## What is left

**The aims of 1.8 times the calls for WebRTC, and 1.3 for the library, are missed.** A WebRTC audio call takes about 0.1% of a core, and 11 points are fixed. So a survivor with no reserve at all would carry about 930, which is 1.45 times `6a4c57e6`.
[A smaller reserve](../admission/what-a-lane-really-inherits.md#a-small-site) was not tried again: it had cost usable calls.
