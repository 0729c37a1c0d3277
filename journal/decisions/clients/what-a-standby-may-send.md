# What a standby may send when a browser's edge dies

**The problem.** No two relays may send a WebRTC party the same packet. So a standby drops all that the dead edge *may* have sent under its [lease](../../bugs/webrtc/bug-duplicates-to-a-stock-client.md) of 52 ms.
In the fault table, 83 to 85% of video calls on radio stayed usable through an edge's crash or pause. We took the lease for the whole cause. It was the lesser one.

## The braid broke every frame

Every video gap of 200 ms was on a long hop, and some hit calls whose edge had not failed. A [braid](../failover/braiding-long-hops.md) picks a packet's strand by when it was sent.
The library gives all packets of a frame one time. An edge dates a browser's packets one by one, and a radio link or a pacer spreads them. So most frames had packets on both strands, and none came whole while one was dead.
A WebRTC frame's strand now follows its RTP timestamp. It changes every 40 ms on the last hop, since with 20 ms all frames of 25 a second would take one strand.

## The lease

The edge can't report exactly what it has sent. It may be cut off from its siblings and still reach the party, so the standby can trust only what the edge promised *before*.

| option | verdict |
|---|---|
| The edge sends the standby its packets' digests afterwards | not safe, for that reason |
| It sends them first, and waits for the answer | exact, but every packet is copied and waits. Not built |
| A lease of 28 ms, probed every 10 | measured. But each lapse makes the edge lend all its packets for over 100 ms, and busy siblings would cause lapses. Idle probes double |
| **The lease stays at 52 ms, but covers only the next 20 ms of packets** | chosen |

The standby already took each packet that would be younger than the edge's *floor* at the lease's end. The edge now names a floor 32 ms above its packets' age, and sends just the other packets.
It renews the lease when a packet comes within 6 ms of that line. A packet beyond it waits for the acknowledgement, and so is not lent. That also replaces the rule for packets below the floor.
No message changes, and nothing at the standby, so relays of `61ee3f41` work beside these.

Two seeds of the table's world, with only WebRTC calls on radio. Each cell has 48 to 62 video calls, so the shares are good to about five points. The packets lost are the steadier figure.

| | video gaps | packets lost towards the party: audio, video | usable: crash, pause |
|---|---|---|---|
| before | 9 | 3.7, 12.3 | 83, 85% |
| frames on one strand | 3 | 3.6, 12.0 | 81, 94% |
| and a lease of 28 ms | 1 | 2.6, 8.8 | 94, 95% |
| **or a cover of 20 ms** | 0 | 2.1, 6.9 | 96, 87% |
| or the standby takes all, which sends copies | 1 | 0.9, 4.1 | 96, 98% |

On four fresh seeds (`sim faults --first 57100000`, with the two columns of WebRTC on radio), video went from 77 to 85% in a crash, and from 84 to 91% in a pause. Audio stayed at 95 to 97%.
Video gaps fell from 21 to 1, and calls with too much video lost only from 19 to 15. So the braid was most of the gain.

Real Chromium on radio, from London to New York, showed no gain: a crash stopped its audio for 133 to 204 ms before, and 134 to 175 and 146 to 166 in two runs after. That hop is not braided, and its replay sets the gap.
Three more runs on overloaded cores had gaps of up to 6 s, and the old program beside one of them 2.6 s.

**Wrong turns.** At first a packet that waited could be overtaken by the next, if the trunk was read between them. A party's packets now wait together.
And the test of allocations failed, which we blamed on the waiting. The cause was that a trunk without payloads derived its keys anew for each probe. One that is probed often now keeps them.

**What is left.** The party still loses 3.6 packets of audio that it *sent*: detection takes 35 ms, and then a round trip of its last mile. Radio alone uses up half of the 1% that a call may lose, so a key frame in that time makes it unusable.
A real browser sends that video again. The floor never rises, so jitter adds about 20 ms to the cover. An overloaded edge holds a waiver, under which the standby takes nothing.

**Tests.** `an_edges_death_costs_its_party_at_most_two_packets_of_audio`, and the stories in `copies.rs`.
