# A restart on a new network sometimes costs a second or two more

Status: open

**How it shows.** A phone's Wi-Fi goes, and it reaches its edge again only by an ICE restart. That is so if the other network [has only just come up](../../decisions/clients/a-network-that-nobody-announced.md), or if its host is so slow that the package restarts before the edge has moved it.
The gap is about 1.1 s as a rule. In 18 trials on a very busy machine it was 1.0 to 1.5 s in twelve, 2.0 to 2.2 s in four, and 3.1 and 3.4 s. Those had the look for new networks switched off.

**What is known.** The extra time is the relays', and no second restart is in it.

| in a trial of 2.1 s, by a capture | after |
|---|---|
| the edge pleads, and a sibling and then another site challenge the old address | 0.4 and 0.6 s |
| the phone checks its edge from the new network, answers its challenges, and sends its audio there | 1.1 s |
| the two bidders challenge the new address, and are answered | 1.2 s |
| the edge first sends media to the new address. The other party heard nothing until then either | 2.1 s |

In the trial of 3.1 s, too, libwebrtc had selected the new pair after 1.3 s.

**The cause is not traced.** A bid lasts a second, and pleas are repeated each second, which fits the steps of the gaps. My guess is that a bidder wins on the answer from the new address, though the party has gone back to its edge.

**Test.** The long form of `pairs.mjs`, "cellular is up only then", has gaps of 1.05 or 2.07 s. Its limit is 3 s, so it seldom fails. No deterministic test shows this yet.
