# Video on a link that is too long for repair

*All figures are simulated, with measured round trips, unless they say otherwise.*

**The problem.** One way of the link from London to Johannesburg is cut, under 120 WebRTC calls. Only 38% stayed usable: every video call froze, for 200 to 249 ms.
In the fault table, 49 to 60% of the video calls outlived a cut of one way. The aim was 93% for the first, and at most 10% more bytes between twenty sites when nothing fails.

## What the path forces

| ms | |
|---|---|
| 157 | the link's RTT. The last packet before the cut still arrives, and its sender can't miss the next one's acknowledgement sooner |
| 33 | the backup's extra delay, by Madrid. Lagos and Lisbon are worse |
| 0 to 33 | since the last whole frame |
| **190 to 223** | **the least gap, for any repair that begins after the cut** |
| about 25 | what was measured beyond that: detection, and the last miles' jitter |

A word from the far gateway is no faster. It sees the silence after half of the RTT, and its word takes the other half.

Nor can anything less than a whole copy be sent beforehand. A decoder needs the *next* frame. The cut may come before any frame, and that frame must then follow from the earlier ones and from what the backup has brought.
If that holds for every frame, the backup alone determines the whole stream. So parity at any lower rate restores nothing, and the only other way is to have frames in hand, which is delay.

## The options

*One link* is that scenario. *Five corridors* is the fault table's world, with one way of each of its five longest corridors cut in turn: two seeds, and about 114 video calls hit.
*Twenty sites* is the first 16 s of `many-failures.toml`, with no fault. Bytes are those between sites, for each byte of media. The last four rows are for every call whose gap would be seen.

| | one link: usable; bytes | five corridors: video usable; bytes | twenty sites: bytes; stretch p99 |
|---|---|---|---|
| before | 38%; 1.64 | 31%; 1.57 | 1.90; 10 ms |
| **the first frame takes the quickest way round** | | 36%; 1.57 | |
| and lateness is looked for between frames | 38%; 1.64 | 41%; 1.57 | |
| **copies, where no path of short hops exists** | **100%**; 3.64 | none are made | **2.00**; 10 ms |
| copies | 100%; 3.64 | 82%; 2.33 | 3.24; 9 ms |
| parity on the backup, one packet for four | 38%; 2.26 | 36%; 1.77 | 2.25; 10 ms |
| shorter hops: `long_hop_cost_ms = 100` | 38%; 1.64 | 40%; 1.60 | 2.64; 58 ms |
| a playout delay at the last edge | 100%; 1.64 | 75%; 1.53 | 1.90; **105 ms** |

Parity and the delay are in "Try parity on the backup, and a playout delay, in place of copies of video". Shorter hops needed no code.
From the fourth row on, each is to be compared with the first.

- **Parity** did what the argument says. Its few calls in the corridors are within chance.
- **Shorter hops** cost 39% more bytes on twenty sites. Johannesburg has none, and the corridors' links have no room for a second hop.
- **The delay** is the best by usable calls for the bytes, and we did not take it. It makes every packet of the call 57 ms later on the one link, and up to 110 on twenty sites, to shorten one rare freeze by as much.
  Audio must wait too, since a browser's bandwidth estimator would take video that audio overtakes for lost. A browser's own repair of its last mile would be that much slower, and an edge that dies would take what it holds with it. Those three were reasoned, and not measured.
  An app that wants this can lengthen its jitter buffer.
- **One frame in four** on the backup would pass the judge for a quarter of the bytes. No decoder could use those frames, so [again](a-detour-or-audio-on-both-paths.md) it was not built.

## The choice

Only copies make the call better, and for all long hops they cost 71% more bytes. So `video_copies` has three values, and the default copies only between sites that no path of hops under 72 ms joins.
Among the twenty that is Johannesburg. Such a site has no other remedy, and *all* its calls abroad are exposed. Elsewhere the planner already weighs a shorter hop against its price.

That line was drawn to fit the budget. A copy saves as much on any long link, so an operator whose links are paid for by capacity should choose `long-hops`.
A fleet with a site every 2,000 km has short hops everywhere, and the default then copies nothing.

**Copies give way.** Nothing is reserved for them, but they count in the loads by which new calls are refused. So a gateway drops the copies of more and more calls once its link or its own load is over 80% (`forward/links/spare.rs`).
At a relay's peak there are therefore no copies, and the freeze is back. With relays that are short of CPU time, 26 calls were admitted with copies and 24 without.

**A copy that comes first** takes its original's place. At first both went down a library caller's last mile whenever the backup was the quicker path, since a best-effort packet was not recorded as delivered.

**As it was merged,** at `b28e3c43`:

| | without copies | with |
|---|---|---|
| the one link, on its own seed and five fresh ones: usable | 38% on its own | 100% on all six; no call refused, and no needless move |
| the same on real processes, with 32 quiet cores | | 100%, and a longest gap of 81 ms |
| twenty sites for 80 s with no fault: bytes | 1.67 | 1.78 |

So the budget is kept, with 6.6%. But with its faults that world now sends 1.81, and misses [the earlier aim of 1.7](bytes-between-sites.md).

On a busy machine, relays of `6a4c57e6` kept 38% on real processes, and these 100% of the calls hit. That run broke promise 4 for one call, ten seconds before the cut, when every relay was held up for 20 to 60 ms.
Ten calls each by the library, ICE and TURN all stayed usable there.

## Trying to get back under 1.7

That world has twenty sites, 400 calls and a fault every four seconds. It sends 1.692 without copies and 1.806 with them, and 99% of its calls stay usable either way. So the aim left almost nothing to spend.

| tried, on its own seed | bytes | usable | |
|---|---|---|---|
| plan a copied call by price alone, for both of its paths | 1.805 | 99% | no gain, presumably since its paths were the shortest already |
| no `long_hop_cost_ms`, and start-up copies of video for 1 s | 1.699 | 98.5% | two more calls unusable, and some for their audio |
| `price_ms = 100`, and no padding of a batch's last bundle | 1.700 | 98.25% | three more, with gaps of 390 ms |
| `long_hop_cost_ms = 10`, and no such padding | 1.701 | 98.75% | |

These were tried on only its first seconds, with no fault:

| | bytes saved |
|---|---|
| a long trunk gathers packets for up to 4 or 8 ms, and not 1 | 0.01. Its trunks are too thin to have two packets in that time |
| audio pays video's price for a link | 0.02 |
| half of that price, and no padding of a batch's last bundle | 0.04 |
| start-up copies of video for 0.5 s, and not 1.5 | 0.02, when spread over the whole run |

**None was taken, and the aim stays missed.** The small savings add up to about half of the excess. The first table's rows reach it by giving up [short hops](short-hops-against-stretch.md), which protect a call for one more link where copies take two.
Making no copies on a link that is under 2% full would probably pass both scenarios, but only because one has few calls on each link. It was not built.
An operator who wants the 6% back sets `video_copies = "never"`.

The largest saving that is left may be the acknowledgements: on so thin a trunk each packet of audio draws one of nearly its own size. Delaying those of mere copies needs a new flag on the wire, and was not tried.

## Two smaller changes

We had taken the table's failures for the floor's. But Los Angeles to New York failed too, with an RTT of 65 ms. Its backup went by London, 70 ms longer, since the quick way by Miami was reserved for others.
The first frame after an onset now takes the quickest way round, with no reservation, and the rest take the backup. That makes two short gaps of a long one.

And a gateway looked for late acknowledgements only when it next had video to send. With four calls that came 2 to 12 ms after it was due. "Look for late acknowledgements between frames of video too" gained five points in the corridors, and nothing on a busy link.
It was taken out again. It reads every trunk of the link more often, and two pinned worlds with late hosts failed with it, and passed without:

- With just enough CPU time for a failover, one call of 130 lost 19 packets of video.
- `requests-arrive-twice` overbooked a ledger, when both relays of a site stalled and [their callers fled](../../bugs/admission/bug-callers-fled-a-stall-to-a-small-site.md). That is chance: of 24 nudges, 2 do so with none of these changes, and 1 with all.

## An edge's death, from London to Sydney

The demo showed 350 ms for a browser's edge on that call, against 160 to New York. The simulator shows the same in the demo's world.

| longest gap in audio, ms | to New York | to Sydney |
|---|---|---|
| WebRTC, two relays a site, as in the demo | 140 to 160 | 340 to 360 |
| WebRTC, three | 107 to 133 | 80 to 124 |
| the library, two | 105 to 125 | 69 to 166 |

**So the path forces none of it.** The braid brings every other packet to the standby in time. But a standby may send a browser only what [the edge can't have sent](../clients/what-a-standby-may-send.md), and that takes a third relay as witness.
Without one it drops all until the far edge has heard of the takeover: an RTT of 280 ms, and 60 for the takeover itself. The cure is a third relay. A witness at another site would have to answer within a lease of 52 ms, and was not built.

## What is left

- The fault table's row for a cut of one way gains only by the first frame's shortcut: on two seeds, its video went from 58 to 61% usable, which is within chance. So the table's aim of 96% is far off.
- After a failover the copies stop until the call has a new backup.
- A copy is sent even if a later link of the backup drops it.
- The fluid model of [millions of calls](../../../docs/test/simulator.md#millions-of-calls) leaves the copies out, as does `meshline plan`.

**Tests.** `crates/testing/sim/tests/found/long_links.rs`.
