# While the other party sends nothing, a change of network costs Chromium up to 3 s

Status: mended

**Found by** a tester. It is what is left of [a mute that hid failures](bug-a-mute-hid-a-failed-edge.md), which cost 8 to 10 s.

**How it showed.** The page restarts ICE within 0.5 s. In six changes it was unheard for 0.6 to 3.1 s all the same.

**Cause.** libwebrtc leaves a dead path for one that brings it data, or after some seconds. Only the other party's RTCP comes.

**Fix.** In `review_party` (`crates/core/ice/src/election/edge.rs`), an edge also nudges a quiet party on a path that it has never sent on, for 3 s after its last media.
Nine changes then cost 444 to 676 ms.

**Tests.** `a_page_on_a_new_network_is_drawn_to_its_new_path_though_the_other_party_sends_nothing`, and `pages/muted.mjs network` among [the findings' cases](../../../tests/outside/findings/README.md).
