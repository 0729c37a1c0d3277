# A successor sent a departed party's media to the address's next owner

Status: mended

**How it showed.** A WebRTC party closed its tab, and a second later another call's party had its address. It got packets of the old call, although the edge had
[stopped sending there](bug-reused-address.md). The same happened if the edge drained or died in the next 15 s. A newcomer that came within 0.7 s, and checked other relays, got them for ever.

**Cause.** Any ICE agent echoes a challenge. A successor took over on an echo, and did not know that the address had been silent. And echoes alone kept a session alive.

**Fix.** An edge that can't vouch for its party's address tells its successors (`Absent`). A successor whose own challenges go unanswered doubts the address too. Only a check, or a
stream of the party's, lifts the doubt. An address that has had neither for 20 s gets no media.

**Cost.** One more message between ICE candidates, sent three times to each successor when a party leaves. After an outage of over 0.7 s, a party that sends nothing at all hears
its new edge only from its next check there. One pinned world then had a gap in video, [which was the shaper's](bug-webrtc-shaper-spoils-video.md).

**Test.** `no_successor_sends_media_to_an_address_that_its_party_has_left` and `echoes_alone_do_not_keep_media_going_to_an_address` in the relay's stories; `address_reused` in `tests/outside`.
