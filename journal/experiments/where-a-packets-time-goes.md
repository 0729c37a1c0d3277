# Where a packet's time goes, at the load where calls are refused

The main job on one machine of 32 EPYC cores: WebRTC calls between two sites of eight, a quarter with video, [placed on facing relays](../decisions/speed/two-relays-for-a-packet.md).
It is the largest such world whose callers and 16 pinned lanes fit that machine.

    meshline bench peak --calls 4100 eights-steady-webrtc-video-placed

4,391 calls were admitted, and 10.5 million packets were sent. None was lost or late. This is one run. `scripts/roofline --calls 4100` now makes the table's costs for any build.

## The table

Lanes were 68% busy. Shares are from 10,456 samples of `perf record -g` over 2 s, sorted by their stacks. Times are those shares of 10.9 cores, over 800,000 packets of media a second at two relays each.
That rate is arithmetic: 91 a second from each party. So the cost of RTCP, checks and probes is charged to media.

| | share of a lane's time | of its work | ns for a packet at one relay | the least that it could be |
|---|---|---|---|---|
| computing: our code | 30% | 44.1% | 3,000 | 400, by a tester's estimate for a flat record |
| computing: AES-GCM | 2% | 3.5% | 240 | 240 |
| computing: copies | 1% | 2.1% | 140 | 0 |
| kernel: sending, which on loopback includes delivery | 26% | 37.5% | 2,550 | 2,550 on sockets |
| kernel: reading | 7% | 10.6% | 720 | 720 |
| kernel: sleeping and waking | 2% | 2.3% | 160 | 0 |
| disk | 0 | | | |
| waiting for a core | under 1% | | | |
| waiting for input: the reserve for failures | 32% | | | |
| **all** | | | **6,800** | **3,900** |

**A packet costs 1.75 times its roofline on sockets.** With the reserve, a core admits 274 calls, where the roofline with no reserve is about 700.

| | typical | slowest 1% | slowest |
|---|---|---|---|
| delay of a packet, ms, of which about 24 are the emulated network | 27.6 | 31.5 | 60.5 |
| a call's longest gap, ms | 29 | 56 | 65 |
| the same when its edge dies, in three runs | 96 to 99 | 117 to 123 | 126 to 145 |
| set-up, ms | 311 | 317 | 352 |

| lanes | half of them | nine in ten | the busiest |
|---|---|---|---|
| are at most this busy | 68% | 71% | 72% |

There is no long tail among relays, since each refuses at the same limit and refused calls are tried again. The slowest packets were not traced.

Over veth, with two relays and 700 mixed calls, an edge's core was 87% busy, and past its limit for delay. The kernel had 67% of that: sending 32.5, its receiving thread 17.7, reading 11.8 and waking 4.6. Our code had 30%, from 1,617 samples.

## Why a site of two admits no more

`two-crash-webrtc` admitted 684, 669, 653 and 661 calls on a quiet host, in turn with 771, 644, 714 and 621 for `6a4c57e6`. That is 0.98 times, by medians.
`busy` now [counts the kernel's receiving](peak-load-after-the-wrong-answers.md), which took a tenth, and a packet is 8% cheaper. Those multiply to 0.97. The limit against coturn rose because it is time for each packet, and no admission is in it.

Does admission book too much for a takeover? It takes 5% of a core to be fixed, and the rest to grow with the calls. These are single runs of `bench relay webrtc --media audio --calls N`, over veth:

| host | calls: percent busy | fixed part, by the first points | at 44% busy, twice the calls take | booked |
|---|---|---|---|---|
| a crowded Xeon | 50: 9; 200: 17; 400: 23; 700: 36 | 8% | about 80%, by extending the line | 83% |
| EPYC, four at once | 25: 14; 300: 38; 600: 62; 1,100: 86 | 12% | about 69% | 83% |

So it books 3 to 14 points too much. What shrinks is waking: a lane wakes 700 to 2,000 times a second whatever its load, and less as it nears its limit. Heartbeats and RTCP grow with the calls, and so are booked rightly.

**It was left.** Measuring the fixed part would admit 5 to 12% more calls in a site of two, by arithmetic, and 1 to 2% in a large one. But [a trial](../decisions/admission/what-a-lane-really-inherits.md#a-small-site) that admitted 15% more left survivors over 90% busy, with fewer calls usable.
The takeover's burst uses what the steady load leaves.

## What stands in the way

Twice `6a4c57e6` would be 350 calls a core, which is 1.28 times today's. Lanes are busy and even, so each must do less, or keep less in reserve.

| | would give | why not yet |
|---|---|---|
| the reserve: a seventh of a sibling in a site of eight, and not a fifth | 1.06 | it also covers muted callers who begin to talk |
| [a beat of 4 ms](../decisions/speed/a-longer-beat-under-load.md) | 1.09 | it costs usable calls in a takeover |
| [a fast path for a steady stream](../decisions/speed/a-record-that-is-cheap-to-fetch.md#why-there-is-no-cache-of-decisions) | 1.1, and at most 1.6 | every rule would be stated twice. The profile is flat |
| AF_XDP | 1.16 for mixed calls over veth, by medians of noisy runs | it is an option already, and has not run on a real card |
| large datagrams on trunks | 1.16 for video, and so less for mixed calls | not built. Packets no longer cross a site's own network, which is where such an MTU is usual |
| runs of video that stay whole | | a frame that arrives within one beat already leaves as one run |

The first three multiply to 1.27, and each is paid for in robustness or in a second statement of the rules.

## The other ways in

[They have since been timed](../decisions/speed/the-other-ways-in.md). At this time they had no figures. On four cores of a crowded Xeon, `bench peak one-steady` and its stock rows admitted 1,120 to 1,130 calls of the library, 669 to 798 by ICE, and 754 to 898 by TURN on UDP, in two runs each.
Two of those six were invalid, and two valid ones broke promise 4, which was not traced.

TURN on TCP gave one run, also invalid, since the callers fell behind. Its lane was 26% busy with 937 calls, while the relays used 0.66 of a core.
That suggests that the thread which reads the connections is the limit there, and that admission does not see it. It should be measured first.
