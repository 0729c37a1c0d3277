# Nobody moved a WebRTC party whose own path to a live edge failed

Status: partly mended

**How it showed.** With only the path between Chromium and its edge cut, the gap was 3.9 s. For a party that was away from home, with that one link
cut, it was 3.8 s, and 16 s in the simulator.

**Cause.** Candidates watched only whether the edge was alive.

**Fix.** The edge challenges a party that has gone quiet. After 250 ms without an answer it asks a sibling to bid, and 200 ms later the other sites. A
bid succeeds only where the party answers. The edge does not bid again until it has heard the party.

What is left: a path at home that fails only towards the party. Its media still comes, so it is not challenged. Challenging every party all the time
would show it, but would also move parties whose own downlink has a deep queue. That was not tried.

**Cost.** A timer every 100 ms for each party, and ten challenges a second to one that sends nothing. A party whose own network stalls for half a
second may change its edge needlessly.

**Test.** `a_party_is_moved_when_only_its_own_path_to_its_edge_or_its_home_fails` and
`known_issue_a_party_is_moved_when_its_path_fails_only_towards_it` in the relay's stories; `away-link-cut` in
`crates/testing/sim/tests/found/webrtc_recovery.rs`.
