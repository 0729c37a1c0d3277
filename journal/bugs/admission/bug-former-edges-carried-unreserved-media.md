# A WebRTC party's former edges carried its media as if it were reserved

Status: mended

**How it showed.** In a story, a hostile party sends its full rate to each relay of its site but its edge, so that one after another takes it over.
With eight relays and a full link of 14 Mbit/s, five admitted calls lost 2,412 packets in 10 s. With four relays and 10 Mbit/s, three lost 45.

**Cause.** A former edge leaves the reservation to the new one, but its media kept the priority of an admitted call. That lasted for a round trip and 0.3 s, and those calls lost nothing,
until [another fix](../webrtc/bug-a-browser-sent-to-its-former-edge.md) made it 8 s. One party could then send eight streams on one reservation.

**Fix.** A former edge carries the party's media as best effort, from the moment that it hears of the new one.
Only one that has sent the party away itself, to drain or to even out the load, keeps the priority for a round trip and 0.3 s.

We first let every former edge keep its priority for that round trip and 0.3 s. But while a party keeps moving, some former edges are always within that time.
With eight relays and a full link of 9 to 11 Mbit/s, admitted calls still lost 20 to 180 packets in 10 s.

**Cost.** On a link that is overfull, a party that moves loses first what it still sends to its former edge: a round trip's worth, or more if it can't yet follow.

**Tests,** in `crates/core/relay/tests/stories/abuse.rs`: `former_edges_carry_nothing_ahead_of_admitted_calls_once_the_party_has_had_time_to_move`
and `a_party_that_keeps_changing_its_edge_does_not_overfill_a_thin_link`.
The exception has `a_former_edge_keeps_a_partys_priority_only_briefly_and_only_if_it_asked_for_the_move`.
