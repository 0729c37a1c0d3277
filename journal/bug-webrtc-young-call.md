# A WebRTC call whose only edge dies as it is admitted waits 2 s

Status: open

**How it showed.** At a site with one relay, 3 of 600 calls had a gap of 1.9 s. Their edge died within 50 ms of their admission.

**Cause.** Probably no other candidate had the ticket yet, since the browser had not checked one. This was not traced.

**Fix.** Not yet tried. The edge could hold back a new call's media until a successor has the ticket.

**Test.** `known_issue_a_call_outlives_an_edge_that_dies_as_it_is_admitted` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
