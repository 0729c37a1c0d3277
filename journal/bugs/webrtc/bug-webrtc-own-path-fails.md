# Nobody moved a WebRTC party whose own path to a live edge failed

Status: mended

**How it showed.** With only the path between Chromium and its edge cut, the gap was 3.9 s. For a party that was away from home, with that one link
cut, it was 3.8 s, and 16 s in the simulator.

**Cause.** Candidates watched only whether the edge was alive.

**Fix.** The edge challenges a party that has gone quiet. After 250 ms without an answer it asks a sibling to bid, and 200 ms later the other sites. A
bid succeeds only where the party answers. The edge does not bid again until it has heard the party.

A path may also fail only towards the party, whose media then still comes. So every party is challenged five times a second, and three challenges in a row
without an answer count as the same failure. A deep queue only delays the answers, and moves nobody.

**Cost.** A timer every 100 ms for each party, and five challenges a second, or ten to one that sends nothing: a tenth more packets
for a call with only audio. A party whose own network stalls for half a
second may change its edge needlessly.

**Test.** `a_party_is_moved_when_only_its_own_path_to_its_edge_or_its_home_fails` and
`a_party_is_moved_when_its_path_fails_only_towards_it` in the relay's stories; `away-link-cut` in
`crates/testing/sim/tests/found/webrtc_recovery.rs`.
