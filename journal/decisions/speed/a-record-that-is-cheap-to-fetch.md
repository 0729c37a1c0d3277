# A record that is cheap to fetch, and batches in stages

Code: `party/record/mod.rs`, `ice/table.rs`, `relay/input.rs`, `wire/prefetch.rs`, `net/expiry.rs`. It follows [one record for a stock party](../clients/one-record-for-a-stock-party.md).

## The problem

A core admitted about 250 mixed WebRTC calls, and the aim was twice that. A tester's profiles of `0.2.0` gave these ns for a packet at one edge:

| | receiving thread | system calls | cipher | our code | all |
|---|---|---|---|---|---|
| audio, sockets | 1,000 | 1,960 | 90 | **3,470** | 6,520 |
| audio, AF_XDP | 940 | 590 | 80 | **3,600** | 5,210 |
| video, sockets | 1,070 | 1,630 | 450 | **2,730** | 5,880 |
| video, AF_XDP | 1,500 | 830 | 360 | **3,080** | 5,770 |

The tester's cache let one packet of a stream take the whole way, and trusted the result for 200 ms. It gained 1.19 for audio and 1.12 for video, but skipped the lease, the meters and the shaper.
With a beat of 4 ms and fewer heartbeats it gave 1.54, 1.40 for video and 1.46 for mixed calls, and admitted 1.75 times the calls.

## How it was measured

The two edges of one rig of `meshline bench relay` ran two builds, and swapped cores ten times a second, on four cores of a Xeon whose load was 60 to 170. A gain is the one's processor time over the other's, at 700 calls of WebRTC audio unless it says otherwise.
Single readings are within about 2% of their mean. The builds change places between readings, since one place costs 1% more. `--against` does the same with six cores. The later steps and the profiles all had the beat of 4 ms.

## What each step gained by itself

| step | readings | kept |
|---|---|---|
| [a beat of 4 ms](a-longer-beat-under-load.md) | 1.08, 1.11 | no: it costs usable calls in a takeover |
| the record laid out by direction | 1.11, 1.07, 1.09, 1.07 | yes |
| batches in stages | 1.05, 1.04; mixed calls 1.03, 1.01 | yes |
| `sendto`, and output sorted once | 1.01, 1.02 | yes |
| all four, on AF_XDP | 1.26, 1.24 | |
| [RTCP in place of heartbeats](../clients/feedback-in-place-of-heartbeats.md) | 1.03, by the tester | no |
| inlining a packet's whole way, with rare branches moved out and the RTT cached | 1.00, 1.00, 1.01, 1.00 | no |
| prefetching only into the L2 cache | 1.02, 0.98, 1.01, 1.03, 0.99, 1.01 | no |
| huge pages | 1.01, 1.03, 1.03, 1.03; the library 1.02, 1.02 | no: [they stall](huge-pages-and-stalls.md) |
| fat LTO, with one unit of code | not timed. Even without the test rigs it had not linked after 270 s on 32 cores, while the whole usual build took 153 | no |

The two that were built and taken back are the commits "Inline a usual packet's way, and move rare branches out of it" and "Prefetch into the second cache, which awaits more lines at once".

**The layout.** Each packet prefetched its party's whole session, in either direction, and that was the largest item of the profile: 12%. The record now has four groups of fields, and a packet fetches two.
The path and the downlink put what is usual first. Packets lent to the standby are remembered in a box that most edges never allocate. A report of RTCP had searched all recent digests, and now asks a Bloom filter of 64 bits.
Control had no prefetching at all: an echo now fetches its whole session, and the next session that is due is fetched during the present one.

**The stages.** Each WebRTC datagram was read and switched before the next, and first made the trunks' waiting payloads be switched. So those came in runs of about eight, too short for their pipeline.
Now the records pass a whole batch, then the switch takes those packets, and then the payloads. Only the order between different senders within 32 datagrams changes, as a network may change it. `stories/batches.rs` tests it.

## What it came to

The three steps that were kept multiply to 1.14 on that Xeon. On 32 EPYC cores, with the old beat, `46cde0e6` against `6a4c57e6` gave only 1.08 for WebRTC audio, 1.07 for mixed calls, 1.05 for video and 0.98 for the library.
That build also has floating addresses and the fixes since `6a4c57e6`, which were not timed apart. **The aim of 1.8 times the calls admitted was missed by far.** [Three noisy runs](../../../docs/test/performance.md#failures-at-peak-load) show no gain at all,
since counting the kernel's receiving had taken a tenth. `two-crash-webrtc` admitted 0.77 times the calls by the medians, where 0.97 was expected, and [that was noise](../../experiments/where-a-packets-time-goes.md#why-a-site-of-two-admits-no-more).

On 24 paired seeds of the sweep with WebRTC, and 8 of the fault table's `edge-crash`, every figure was the same before and after those three steps.

## Why there is no cache of decisions

[Dating and the review have since been given one](a-steady-packet-by-ice.md).

A usual packet is one lookup, its record and its flow, and then the switch, but every rule still runs: about 6,000 instructions for a packet that enters and leaves at one relay, by Callgrind. No function has more than 6% of those.

| option | would gain | why not |
|---|---|---|
| a fast path for a steady stream, folded back at each review, as trunks have | about 1.1 more, by the tester's 1.19 less the 1.13 that layout and stages have given. Every report of RTCP and every echo would fold it | dating, the classifier, the meters and the policer would each be stated twice, and most recent wrong answers came from those rules |
| logging packets, and running the rules on five at a time | the rest of the misses, about 1.05 | the guard that lets a packet pass must foresee what the rules will say |
| the lease's end and the best path in the terms | under 1.01: in a site of three the lease is 0.5% of the profile, and the best path 0.4% | more to void |

## How far from the roofline

The kernel and the cipher are the least that a packet can cost in this design. Shares of an edge's core, from one profile each:

| packet | kernel | cipher | our code | times the roofline |
|---|---|---|---|---|
| WebRTC audio, before all this | 45% | 1% | 54% | 2.2 |
| WebRTC audio, within one relay | 53% | 0 | 47% | 1.9 |
| WebRTC mixed, before the stages | 49% | 4% | 47% | 1.9 |
| WebRTC video | 49% | 7% | 44% | 1.8 |
| the library's audio | 57% | 6% | 37% | 1.6 |

**So on sockets no work on our code can double the calls.** With none at all they would be 1.6 to 1.9 times today's. Of what is left, control is about a seventh: the review ten times a second, and echoes.

## What the library lost since 0.2.0

As times coturn its audio had fallen from 2.3 to 2.0. Timed against each other, `6a4c57e6` takes 1.01, 1.01, 1.00 and 1.02 times the time of `0.2.0`, and the fixes since then add nothing (1.00, 1.00). The rest was coturn's noise.

## What else the tester tried

| | result |
|---|---|
| trunks that encrypt nothing | 1.01 for video |
| padding bundles, for long runs of GSO | 1.01, for 3% more bytes. A frame that arrives within one beat already leaves as one run |
| connected sockets; `sendmmsg` for last miles | 2,250 and 1,940 ns a datagram, against 2,040. And a thread can be held up between the messages of one call, until they are late |
| trunk datagrams of 8,800 bytes | 1.16 more for video. Not built: it needs such a path, and repair and the search for the MTU assume 1,500 |
| AF_XDP only for short datagrams | worse than AF_XDP alone |
| a small pool of frames for AF_XDP, in huge pages | no clear gain, and 3 to 10% usable after a crash |

## Wrong guesses

- That the prefetches waited for the L1's fill buffers. Two readings of a patched program showed 3%, and six showed none. Most samples are on the first hint for each object, which is a walk of the page tables.
- That huge pages gain nothing, by a first trial: the rig's own process had turned them off for its children. They do gain little, probably since the host's pages stay small.
- That inlining would let the compiler parse each header once, and save a sixth of the instructions. It saved a twentieth, and no time.
- That a site of three pays much for its lease.

## What is next

1. Fewer relays for each packet: between large sites it crosses four.
2. [A longer beat](a-longer-beat-under-load.md#what-is-next), once takeovers can afford it.
3. A challenge that leaves in one run of GSO with a packet of media would save its system call, by estimate 3%.
4. AF_XDP, where our code is the larger part, and zero copy on a real card.
