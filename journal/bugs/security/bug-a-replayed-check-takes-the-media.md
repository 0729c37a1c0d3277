# One recorded check took a WebRTC party's media away, and let junk into its call

Status: no fix is possible for what is left. No fix is possible for the junk that is left, nor for an observer that holds up a failover and forwards the party's media. A fix for one that only echoes was tried, and not kept.

**How it showed.** An observer replayed one check from its own address, echoed the challenges, and sent junk. The party heard 1 of 500 packets, or half if this was done at another of its candidates.
The junk was also carried to the other party, whose SRTP rejected it.

**Cause.** The edge sent to whichever validated address had last sent anything, and took media from any.

**Fix.** The observer can add a path, but can't make the party fall silent. So the oldest path on which the party still sends is kept, and never evicted. A newer path that the party prefers is tried once in 8 s, for 600 ms at most.
A replayed check also names the socket that sent it. While a newer path of one socket is in use, the older is challenged every 40 ms. Until two challenges go unanswered, media goes to the older, and none is taken from the newer.
Some agents other than libwebrtc give all their sockets one priority, so for those the older path must also have carried media in the last 500 ms.

At a relay that the party does not check, or had not checked yet, the observer's path is the oldest, and only the edge knows better (`ice/src/election/whereabouts.rs`):

- A candidate takes over unbidden only when the edge says that it has lost the party, or fails to answer for 300 ms. It does not ask about a party that nominates for itself and has restarted ICE, which is how Firefox moves.
- Each offer names the IP address at which its author hears the party. If the edge does not know that one, the author is no successor while a sure one can stand in.
- Ports are compared in the same way, since most NATs show every relay the same one. An edge at another site that heard the party at the same port as the last edge does not hand it home to a relay that hears it only at another.

**What went wrong on the way.** The edge at first claimed any party that answered its challenges. A page that had reloaded answered there and shook hands through another relay, and so never connected.
And a muted Firefox, whose next packet is seconds away, took up to 20 s to move. Both showed only behind a NAT that shows each relay another IP address, as the lab's does.

**What is left.** No relay knows a party's ICE password or its SRTP key, so none can tell the party from an observer by what they send. Only the party's presence elsewhere gives the observer away.

- When the edge dies, a successor that hears only an observer with the party's IP address takes over on its echo, if no other candidate has the edge's port for the party. A NAT that gives each relay another port leaves nothing more to compare.
  So does a successor that has heard the observer first and the party later.
- While the party is silent, an observer passes for it at a new address. So it does with a check from a socket that the edge has not heard, or from before Firefox last restarted ICE, until the party's next packet.
- Whoever can forge the party's source address can send junk in its name. The other party's SRTP rejects all such packets.

The last two can't be mended in a relay. A party whose address changes sends a check and then SRTP from a new address, and the observer sends the same check and bytes that only the SRTP key could tell from those.
To refuse one is to refuse the other, and no party could then change its address. A forger of the source address needs no check at all.

**What we tried for the first.** We had a successor that got no media in its first 250 ms ask the others to bid. That beat the observer of our story, which only echoes.
But the same observer sees the party's media too. When it forwarded that to the successor, the gap was over a second again. Such an observer does all that an honest NAT does, until it drops what comes back.
Only the party knows of that, and its reports are encrypted. A relay could send by both ways, but an honest party would then get each packet twice.
The change would also have moved a muted party again after each failover, so it was not kept.

**Cost.** When a NAT gives a party a new port, about 80 ms more of what it sends is lost. A party that moves to another candidate by itself waits for the edge's answer, for up to 0.4 s, and what it sends meanwhile is lost.
One that does so a fourth time in 8 s, never having stayed there, has to wait. Offers and leads are up to 20 bytes longer for each address, and 3 for each port. If a NAT keeps a party's port for some relays and not for others, it may fail over to another site where a sibling would have done, and stay there.

**Tests,** in `crates/core/relay/tests/stories/abuse.rs`: `an_observer_that_replays_a_check_does_not_take_the_media_away`, `an_observer_that_replays_a_check_gets_nothing_sent_to_the_other_party`,
`an_observer_draws_no_media_to_a_relay_that_the_party_does_not_check`, `an_observer_behind_the_partys_own_nat_draws_no_media`, `an_observer_does_not_answer_for_a_party_whose_edge_dies`, `an_observer_behind_a_nat_that_keeps_the_partys_port_does_not_answer_for_it`, `a_page_that_has_reloaded_is_not_taken_for_an_observer`,
and `an_observer_behind_the_partys_own_nat_holds_up_its_failover_only_while_it_answers`. That one bounds what is left: an observer that answered for 38 s made a gap of 38 s, and media is back within a second of its end. Real browsers move, reload and change their address in `clients/js/test`.

**Since then,** pages and sidecars [sign their echoes](../../decisions/clients/pages-and-sidecars-sign-their-echoes.md), so an observer gets no address validated for them, unless it forwards challenges and echoes. What is left above holds for bare parties. The stories are in `signed_echoes.rs`.

Tests of the limit: `an_observer_behind_the_partys_own_nat_holds_up_its_failover_only_while_it_answers`.

**Closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers).
