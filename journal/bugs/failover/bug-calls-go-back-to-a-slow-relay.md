# One relay that grows slow silences calls for good

Status: partly mended

**Found by** a tester.

**How it showed.** All that one relay sent took 450 ms longer. Its callers moved to a sibling, returned after 5 to 10 s, and were not heard again. A slow gateway got its flows back after 5 s. With only its way to other relays slow, callers never left.

**Cause.** A trunk takes the longer round trip for its path after 250 ms, and is `Good` again. `Neighbours::tier` ranks by health and age alone, and the survey's median hides it from link state. `should_revert` (`caller/src/attachment/failover.rs`) compares only loss, and `should_move` leaves a late edge only for a nearer site.

**Fix.** Round trips are compared. A neighbour that is 100 ms slower than its peers has the tier `Slow`, so it is no gateway and does not count in link state. A relay that finds itself slow tells its callers to prefer a sibling. A caller avoids a relay that is 150 ms slower than a peer, as it does a lossy one. A standby takes a slow sibling for failed, so stock WebRTC parties move too, unless it is slow towards them alone. A slow leader keeps the lead.

**What is left.** A site's only relay has no sibling to compare itself with, so if it is slow to the other relays its calls stay silent (`known_issue_callers_stay_at_a_lone_relay_that_is_slow_to_the_others`). A relay that is slow only towards stock WebRTC parties does not move them (`known_issue_a_stock_webrtc_party_stays_at_an_edge_that_is_slow_towards_it_alone`). No fix has been tried for either.
An edge that is suddenly 450 ms slower misses its echoes, and does hand the party over. One that grows so little by little does not (`known_issue_a_party_stays_at_an_edge_that_gradually_grows_slow_only_towards_it`).

**Tests.** `callers_leave_an_edge_that_has_grown_slow_and_stay_away` and `a_gateway_that_has_grown_slow_gets_no_calls_back`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/slow_relay.py`, `relays/slow_relay.py callers`, `relays/slow_relay.py relays` and `relays/slow_gateway.py`.
