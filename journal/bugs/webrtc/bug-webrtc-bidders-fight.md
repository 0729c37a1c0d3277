# Relays took a WebRTC party from each other when it came back online, or its home did

Status: mended

**How it showed.** A party that had been offline for 1.3 s heard nothing for up to 1.9 s more. And when a dark site's relays started again, a party that was far from home lost up to 0.9 s.

**Cause.** The edge asks several relays to bid for a silent party. One won, but the others' last bids drew the party on, and they took its media as a reason to take over.
In the second case, a relay at home took a call for new if it heard of no edge in 150 ms, though the edge was 260 ms away and back. It attached, and the other party's media followed it.

**Fix.** A bidder that has lost takes no party for a round trip and 300 ms, and in its first second an edge draws back a party that sends nothing.
A relay waits for word of an edge for as long as the farthest of the call's sites needs. If it has attached all the same, it tells the real edge, which attaches again.

**Cost.** Where a credential names a site that is over 150 ms away and back, a call connects 150 or 300 ms later.

**Test.** `parties_that_come_back_online_stay_with_the_first_relay_that_they_answer` and `relays_that_return_to_a_partys_home_wait_for_word_from_its_distant_edge` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
