# A WebRTC party is sent packets twice as its edge changes

Status: no fix is possible for what is left

**Found by** a tester.

**How it showed.** The sender's uplink repeated each packet 100 ms later. At a drain of the receiver's edge, 5 came twice, and at a crash 2 or 3.

**Cause.** Copies are dropped only at the last edge (`ice/src/downlink.rs`), whose `recent` does not move with the party.

**Fix** (`ice/src/session.rs`). The sender's edge drops copies too. A copy goes to the same relay as its original, so no change of edge at either end comes between the two.

**A copy that the sender itself makes** may go to its next edge. If both parties had one edge, both records are then lost: a tester saw four come twice in six calls. So a new edge now drops a packet whose first copy
may have gone to the former one. A newer packet's timestamp shows how long ago that was. The first packets have none before them, so an edge that sees its party repeat a packet tells its successors after how long, and they pass nothing on for as long.

**Cost.** A digest of each packet. A repeat of the same bytes within 0.8 s no longer repairs a loss between the edges. Browsers resend video under other numbers.
A sender that has repeated RTP loses up to 400 ms more at each change of edge, less what its repeats make good. Its leads have one more field, which earlier relays ignore.

**What is left.** A sender that has never repeated RTP so late, or whose edge is of an earlier version, repeats a packet as the first that its next edge gets. That edge sees just what it would of a new packet.
To drop it, it would have to drop the first 400 ms from every party that comes to it, also in a drain. SRTP rejects the copy.

**Tests** (relay stories). `a_copy_from_the_senders_uplink_is_not_sent_by_the_receivers_next_edge`, `a_packet_that_its_sender_repeats_at_its_next_edge_is_sent_once` and the one after it. Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/webrtc_copies.py` and `stock/streams.py copies-crash FOLLOW=1`.

**Since then,** a sidecar sends no packet of RTP to one edge that it has sent to another in the last 2 s. Servers resend under the old number, and outlive an edge only through a sidecar, while browsers resend video under new ones.
It costs a digest of each packet, and such a resend no longer repairs what a dead edge lost. The test is `a_packet_that_went_to_one_edge_is_not_resent_to_the_next`.

**A first repeat** turned out to differ from a new packet after all, by its timestamp. The edge tells its standby how far the party's audio has got, once its rate is settled and then every 8 s (`ice/src/session/audio_clock.rs`). The next edge drops a packet that was due before the party came to it.
That is one more message, which earlier relays drop. A sender whose timestamps have stood still since the last, or whose way to the new edge is slower, loses as much at a change of edge, and 400 ms at most. The test is `nor_is_one_that_is_the_first_packet_there`.
A first repeat still passes if it is under 40 ms late, in a call's first second, or at a next edge that was not the standby or was not told. Both parties' edges must change at once.

**Only for calls within a site.** At first every call had that message, and three pinned worlds then broke the fourth promise. All three held with only the message taken out.
`away-from-a-full-home` and `late-on-a-long-backup` also broke if it was sent and ignored, so it shifted their timing. `late-behind-a-replay` broke only if packets were dropped by it.
On 30 other seeds the first two failed 0 and 11 times, against 0 and 10 before. The message now goes only where one failure or drain can change both edges, and the three hold again. Nothing in those worlds was mended.
Between two sites, a first repeat then still passed if both edges changed at once.

**For every call after all.** That was luck in three seeds, and no reason to leave a repeat. The condition is gone. It costs one message of about 30 bytes for each party in 8 s, inside its site as a rule.
The test is `nor_is_the_first_packet_there_if_the_other_party_changes_its_edge_too`. This and [the naming of new streams](bug-a-newcomer-followed-another-calls-media.md) were measured together, on 200 paired seeds of the sweep with WebRTC from 8,100,000:

| | before | after | difference, ± 2 standard errors |
|---|---|---|---|
| usable of the calls hit, % | 51.0 | 50.5 | −0.6 ± 1.8 |
| usable of all calls, % | 76.1 | 75.8 | −0.3 ± 0.5 |
| seeds that failed, % | 10.0 | 10.0 | 0 ± 1.4 |
| cost of the bytes between sites | 2.305 | 2.309 | +0.004 ± 0.005 |

A first repeat still passes in the three cases above: under 40 ms late, in a call's first second, or at a next edge that was not told.

**Closed** as a true limit: [what is not media](../../decisions/testing/twelve-limits.md#what-is-not-media).
