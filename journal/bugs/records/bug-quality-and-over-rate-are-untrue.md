# `quality` and `over_rate` give untrue figures

Status: mended

**Found by** a tester.

**How it showed.** After an outage and a mute, every `quality` said 54% lost. Video in packets of 20,000 bytes, beyond its rate, lost 98%, and `quality` said 22%. A party at half its rate was offline for 2 s, and `over_rate` counted 140 packets.

**Cause.** `Quality::loss_since` falls back on the last loss when nothing was expected. `LossMeter::note` counts pieces, while a late packet counts once, and the edge drops single pieces. `Attachment::advance` counts all video that expired in the uplink's queue.

**Fix.** Loss is 0 when nothing was expected. It is counted in the app's packets, and is those that were sent less those that were delivered.
Video that expires in the uplink's queue is over the rate only if the uplink has a limit, and the edge answers. The library drops a large packet whole if the edge would drop some of its pieces, and counts it once. It sends an empty one in its place, which the receiver counts as lost.

**What is left.** If no piece of several large packets comes, their number is estimated from the sizes of their neighbours.

**Tests.** `the_counts_of_packets_are_those_that_were_sent_and_received` and the three after it in `quality.rs` (caller), and the three cases of `media/untrue_counts.py`.
