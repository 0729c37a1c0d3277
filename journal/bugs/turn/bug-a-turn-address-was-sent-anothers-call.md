# A TURN client's address was sent its call after another client had it

Status: no fix is possible for what is left. Until the newcomer shows a credential, no fix is possible for a client without ICE.

**Found by** a tester.

**How it showed.** A UDP client vanished, and another user had its address. That user's Allocate got 437, and it was sent the first call for five minutes.

**Cause.** Delivery needed only a permission. The proof that someone else was there changed nothing.

**Fix** (`turn/src/allocation.rs`). An authenticated request with another name, or a new Allocate, stops all data to that address. It goes on when the owner makes a request or sends data,
since two agents of a browser can share a socket. A request without a credential counts for nothing: anyone can forge it.

**Cost.** A client that only listens, and allocates again from the same socket, hears nothing until its next request.

**A client of ICE** that has answered a challenge is challenged again when it is sent data and has been silent for 200 ms (`turn/src/presence.rs`). After 0.4 s more and a round trip, and at least three packets, it is sent only challenges, until it is heard. At first what came from a peer outside the fleet still went there. Only a peer in the fleet brings challenges, so a client that has none counts as one without ICE.
So a muted client answers up to five a second, and one whose uplink is dead for 0.7 s hears nothing either. One that comes back twice and sends no echo has shut its agent down, and is no longer asked. Until then it looks just like one that has left.

**A client that ignores challenges,** as pion does, used to count as one without ICE. Once it has been silent through a check of its peer's, that check is now repeated in the same way. So its address is sent the call until 0.8 s after its peer's next check, and then only checks.
It too then hears nothing while its uplink is dead. It is not asked at every silence, since each repeat can trigger a check of its own. If its peer sends no checks, it still counts as one without ICE.

**What is left.** For the first 0.7 s [no fix is possible](../webrtc/bug-reused-address.md). If the client does no ICE, a newcomer is sent the call until it shows a credential to that server, or the permission ends. So is one that goes on sending on a channel of the same number, as after a NAT has moved it.
TURN lets a client be silent for five minutes and has no challenge, so the server can't tell either from the owner. SRTP rejects the packets.

**Tests** (TURN stories). `an_address_at_which_another_client_allocates_is_sent_nothing_until_its_owner_is_heard`, `a_client_of_ice_that_stops_answering_is_sent_nothing_until_it_is_back`, `nor_is_it_sent_anything_from_a_peer_outside_the_fleet` and `a_listener_whose_ice_agent_has_stopped_is_not_silenced_for_good`.
`a_client_that_ignores_challenges_is_sent_nothing_soon_after_it_has_missed_a_check_and_until_it_is_back`, and for what is left `the_address_of_a_client_without_ice_is_sent_its_call_only_until_its_channel_ends`.

Expected to fail, for what is left: `known_issue_an_address_is_sent_its_call_until_a_newcomer_shows_a_credential`.

**Closed** as a true limit: [an address changes hands](../../decisions/testing/twelve-limits.md#an-address-changes-hands).
