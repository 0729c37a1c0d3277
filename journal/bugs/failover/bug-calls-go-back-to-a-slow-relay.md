# One relay that grows slow silences calls for good

Status: partly mended

**Found by** a tester.

**How it showed.** All that one relay sent took 450 ms longer. Its callers moved to a sibling, returned after 5 to 10 s, and were not heard again. A slow gateway got its flows back after 5 s. With only its way to other relays slow, callers never left.

**Cause.** A trunk takes the longer round trip for its path after 250 ms, and is `Good` again. `Neighbours::tier` ranks by health and age alone, and the survey's median hides it from link state. `should_revert` (`caller/src/attachment/failover.rs`) compares only loss, and `should_move` leaves a late edge only for a nearer site.

**Fix.** Round trips are compared. A neighbour that is 100 ms slower than its peers has the tier `Slow`, so it is no gateway and does not count in link state. A relay that finds itself slow tells its callers to prefer a sibling. A caller avoids a relay that is 150 ms slower than a peer, as it does a lossy one. A standby takes a slow sibling for failed, so stock WebRTC parties move too, unless it is slow towards them alone. A slow leader keeps the lead.

A site whose links are all slow, while its neighbours have quick ones, tells its callers that it is cut off (`relay/isolation.rs`). For that, link state shows which direction of a link has grown longer, where it gave each half. An edge asks another candidate to take a WebRTC party whose packets have all been late for half a second, if its path has grown 250 ms slower.

The story of a lone relay had put its caller at a site with no fallback, so it could never pass. It now uses the next site, with the same delay and limit, and had a gap of 14 s without the fix.

**What is left.** A WebRTC party stays at an edge that is slow towards it alone for as long as its packets are in time (`known_issue_a_stock_webrtc_party_stays_at_an_edge_that_is_slow_towards_it_alone`). The callers of a site with only one link stay too.

**Tests.** `callers_leave_an_edge_that_has_grown_slow_and_stay_away`, `a_gateway_that_has_grown_slow_gets_no_calls_back`, `callers_leave_a_lone_relay_that_is_slow_to_the_others` and `a_party_leaves_an_edge_that_gradually_grows_slow_only_towards_it`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/slow_relay.py`, `relays/slow_relay.py callers`, `relays/slow_relay.py relays` and `relays/slow_gateway.py`.
