# Narrow paths, and one dead route among many

Two failures that small probes don't show. In `shared-cable`, when the busiest link's MTU fell to 1,280, no video packet crossed it: 73 to 77% of
the calls stayed usable, which is those without video. With 30% of its flows dead, relays mostly had another gateway to turn to, but not always.

## Always small, or discovery?

A video packet of 1,200 bytes is an IP packet of 1,301. So on a narrow path something must be split, whichever is chosen.

| design | bytes for that packet | datagrams | trunk's video packets a second | when the MTU falls |
|---|---|---|---|---|
| always 1,200, in halves | +4.5% | 2 | half as many (measured, without sockets) | nothing happens |
| always 1,200, packets laid end to end across datagrams | +0.8% (by arithmetic) | 1.09 | not built | nothing happens |
| **discovery; halves only on a narrow path** | +0 | 1 | 2% more instructions than before | video waits one round trip |

Staying small is simpler to reason about, but every call would pay for what few paths do. Laid end to end, nearly every packet depends on two datagrams, which doubles
loss before repair, and a caller's frame is too short to fill them. Halves sit *below* the bundle, so the store, resends and parity did not change.
Timed alternately thirty times, the medians before and after were 5.10 and 5.06 million audio packets a second, and 0.86 and 0.81 million of video; runs varied by half.

Handshakes are not split, since an edge would have to keep halves for strangers. A token is limited to 1,100 bytes instead.

## What failed on the way

| first try | what happened | now |
|---|---|---|
| three long datagrams lost are a black hole | under heavy loss that is common, and the verdict then hid the loss that should have made it careful | the detector keeps its own average of loss that length does not explain |
| judge as soon as three are lost | the start of a burst looks the same: about two false verdicts in 5 s at 5% bursty loss | a shorter datagram must arrive after them: none in ten such runs |
| resend whole until the verdict | the first losses took two round trips: a gap of 243 ms at 100 ms | on a clean path every resend is split |
| a caller's sessions probe when they first split | an edge's death put all its video in halves at once, and overloaded the survivors | a video caller probes its standby beforehand |
| any longer arrival shows that the verdict was wrong | 1,240 bytes pass an MTU of 1,280, so the estimator saw the losses, took them for a policer, and moved up to 365 calls | only one as long as those lost does. Holding back feedback until the verdict did not help, and slowed the finding of real congestion |
| any acknowledgement ends a search for a port | with both directions dead the first is an old one, so the trunk kept its dead port: 6 seeds of 24 missed | only one that ends the silence does |
| count what a search loses as loss | calls were rerouted for no reason | it is left out, as an outage is |

## Ports

Changing the destination port would need more ports open and read. Spare *source* ports only send, so all lanes share seven sockets, and the packet
path reads nothing more. The price is that a reply to a spare is lost, so every other try is from the listening port.

A caller's session keeps its port. Each change would cost a challenge, and its standby is another flow, already proven.

## Results

| simulator, `shared-cable` | without | with |
|---|---|---|
| 30% of flows dead: seeds of 24 in which every call hit stayed usable | 23; in the other 78% did, with gaps of 867 ms | 24, and 48 of 48 others |
| MTU of 1,280: usable | 73 to 77% | 100% on 24 seeds, nothing lost, gaps up to 145 ms |
| first sweep, 1,000 seeds: failed | 8 | 7 (two cured, one new) |

`narrow-uplink`'s tunnel group is 100% usable. In the lab one run met all of `shared-cable`, and one was invalid because the emulator fell behind.
With real relays and `connect` in a network namespace whose MTU fell to 1,200 in the call, every frame arrived in four runs, the longest gap was 107 ms, and the kernel fragmented nothing of theirs.

## What is left

- A fall costs a round trip of that hop, so beyond about 150 ms it is a gap of 200 ms. Only staying small on long hops would avoid that.
- In two of those four runs the caller changed its edge when the MTU fell. Probably its silence was declared first: that sender had only 30 audio packets a second.
- Parity is sized by the loss of datagrams, so for bundles in halves it is somewhat too thin.
