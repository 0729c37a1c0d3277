# A party without checks was dropped

Status: partly mended

**How it showed.** GStreamer 1.22 sends no checks once it is connected, only a Binding indication every 25 s. At first its calls ended after 30 s. Once that was mended, one that only listened, or had only a data channel, still stopped after 20 s.

**Cause.** Three timers waited for the party's next check: consent, the end of a silent session, and the proof that [an address has not changed hands](bug-reused-address.md). An echo was no such proof, since any ICE agent sends one.

**Fix.** The edge renews consent by its own timer, as RFC 7675 has the sender do. So does any candidate that the party has sent to. The first version lacked that: a stall moved an idle party's call to its standby, and the relay that it kept to forgot it.

A signed echo is always proof. An unsigned one is proof only if all of this holds:

- The party is not libwebrtc, and its address is not in doubt.
- It has sent a keepalive within 55 s. Before its first, its checks must all have come in its first 4 s, and within 55 s.

A listener's RTCP counts as its stream, so it lifts a doubt after an outage.

| other option | why not |
|---|---|
| Any echo is proof | a browser's address would be sent its call for as long as the next owner answers |
| A keepalive is proof | the first comes after the 20 s, and anyone can forge one |

**Cost.** If such a party's address changes hands with no silence that the edge sees, its next owner can be sent encrypted packets for 75 s, and not 20.

**What is left.** A party with only a data channel has no stream. If it is cut off for 0.7 s while it is sent data, nothing lifts the doubt, and its call stays silent. `meshline trace` says so. The sidecar avoids it.

**Tests.** In `relay/tests/stories/other_stacks.rs`, `a_party_that_sends_only_keepalives_is_still_served` and those beside it. `known_issue_a_party_with_only_keepalives_is_served_after_an_outage` is expected to fail.
