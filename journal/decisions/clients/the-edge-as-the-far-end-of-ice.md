# The edge as the far end of ICE

**The problem.** Through TURN, a browser's call ended with its relay, even one that was only restarted. libwebrtc keeps no standby among TURN servers.
But while no pair is nominated it keeps checking all of a peer's candidates, and sends to whichever last sent it media. So each edge now *is* the peer
([how it works](../../../docs/use/webrtc.md), [the figures](../../../tests/outside/webrtc/README.md)).

| option | gap when the relay dies | |
|---|---|---|
| TURN, and `restartIce()` | 5 to 8 s | |
| TURN, and the page swaps servers after 300 ms | 0.6 to 0.8 s | needs code in the page, and signalling |
| a sibling takes over the dead relay's address | not built | needs one local network, or BGP |
| **the standby sends to the party** | 80 to 165 ms | needs an edit of the description. Firefox does not follow |

The agent speaks to its relay as the caller library would. So admission, tickets, steering and drains have no second form.

## Why audio's jitter buffer grew on braided hops

We expected jitter in the audio, since a braid's strands differ in length. But they differ by a millisecond or two. The cause was video: a packet
overtakes another at a change of strand, and libwebrtc asks for a resend at once. After a few of those it allows a round trip for resends in its video
buffer, and delays the audio to keep it in step. One or two resends in a minute do no harm, which is why only some calls suffered.

One call from London to Sydney, three minutes, both directions:

| | packets out of order | resends asked for | audio's buffer, by the minute |
|---|---|---|---|
| as they come | 2 and 9 | 2 and 8 | 32, 30, 24 ms one way; **78, 175, 180** the other |
| **a packet that leaves a gap waits up to 10 ms at the last edge** | 0 | 0 | 38 to 39 ms |

The first cure kept each burst on one strand. It was replaced because the last edge can mend reordering from any cause. Real losses still have the effect:
after three failovers within half a minute, the buffer was 120 to 165 ms.

## Holding a party back

A policer made the estimator saw, with 3 to 7% of video lost. GCC understands a queue, so the edge gives it one. Audio waits in it too, because GCC ignores packets that were overtaken.

The first shaper held a party to its *present* reservation. That was wrong. A quiet picture had let the reservation shrink; then the encoder chose a larger
one, met the queue, and its estimate fell from 3,297 to 848 kbit/s, with a freeze. It took 20 s to recover, and the token allowed 4,000 all along. Now a party may run
500 ms ahead while its edge asks for more, and meets the queue only when there is none.

An estimator's probes pass within the shaper's burst of 40 ms, and so promise too much. With no burst at all, a call at its limit froze as often, and
the shaper held three times as many packets. The burst stays.

We also blamed the shaper for freezes that were the encoder's. The trials now time frames as they leave the sender: on a busy machine, gaps of 215 to 362 ms were already there, to within 1 ms.

## A lossy relay took its sibling's parties

To a relay that loses packets, it is its siblings that seem to fail. It bid for their parties, and then left the sound sibling off its list of successors,
so that nobody could take them back for 8 s. Now a successor that is listed again is told so, and a standby that learns of a failed edge bids.
Six simulated runs for each row, with two relays at a site:

| the relay loses | packets lost, before and after | longest gap |
|---|---|---|
| 20% | 1,408, 300 | 1,266, 533 ms |
| 30% | 1,087, 312 | 1,643, 476 ms |
| 40% | 1,640, 384 | 2,833, 412 ms |

Bidding again was no use without the telling. Not believing silence on a lossy trunk changed nothing, and was left out.

The test for this later failed for another reason. The link's estimator had taken the relay's loss for congestion, before the relay knew that it was lossy. From then on
the loss was kept from the estimator, so the cut seemed to have cured it, and was confirmed. Now that cut is undone. The *far* site's gateways made the same mistake, and now excuse
the loss on one trunk if another across the same link is clean. With two sites and 35 to 45% loss, on 80 seeds:

| | runs in which the link shed calls | runs with a gap of a second in video | packets lost in a run |
|---|---|---|---|
| before | 58 | 38 | 2,127 |
| a relay excuses its own loss | 22 | 10 | 792 |
| **and a far gateway's** | 6 | 3 | 450 |

The library's calls lost 727 and then 269. On 400 fresh seeds of the second sweep, with its real congestion, 7 failed before and 7 after.

## The margin on a packet's age

A stock client can't drop what is late, so the last edge does, and must guess at the rest of the way. In the sweep, packets arrived at up to 422 ms when the party's
host stalled or its last mile grew longer. We first blamed short stalls of the first edge, but counting all possible waiting at its socket mended none of four seeds.
On 500 fresh seeds, a margin of 10 ms let packets through late in 7, and one of 30 ms in 1. The share of calls that stayed usable was the same.

## What the sweep still finds

`sim sweep --realistic --webrtc` at `fd7a2af`, on 400 fresh seeds: **100 failed**, none by a late packet.

| | seeds that failed | usable, of calls hit |
|---|---|---|
| perfect last miles | 29 of 200 | 67% |
| Wi-Fi, mobile and narrow last miles | 71 of 200 | 37% |

On 150 earlier seeds with perfect last miles, the library failed 4 and kept 76%, where stock clients failed 19 and kept 66%.

- 92 of the 100 have a congested link, or a last mile that is narrow or has a small MTU. The model of the client keeps its rate whatever happens, as the scenario format
  requires, so its video can go a second without a whole frame. A real one slows down. The model also repairs nothing, so a last mile that loses 1% makes it unusable.
- A site with one relay has no standby but the next site, and that move can take over a second.
- Two seeds had a reservation table 3 and 13% over its capacity before any fault. Both have hosts that stall, and stalls of up to 44 ms were seen to move parties to their standbys.
  Probably both edges count the call for a moment. This was not followed up.
