# A WebRTC call whose only edge died as it was admitted waited 2 s

Status: mended

**How it showed.** At a site with one relay, 3 of 600 calls had a gap of 1.9 s. Their edge died within 50 ms of their admission. A new call at a draining relay lost half a second.

**Cause.** The party had checked no other candidate yet. So none had its ticket, and it would have followed none.

**Fix.** The edge holds a new call's DTLS handshake until it has a successor, so the party is not connected before another relay can take it over.
If none offers within 3 s, the call begins without.

**Cost.** A call connects only once its parties have checked a second candidate: in the simulator, whose client is slow to do that, 0.3 to 0.7 s later.
It takes 3 s longer for a party that can reach only one relay.

**Test.** `a_call_outlives_an_edge_that_dies_as_it_is_admitted` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
