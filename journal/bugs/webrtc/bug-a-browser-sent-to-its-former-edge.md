# A browser was not heard for 2 s after a move, or heard nothing

Status: mended

**How it showed.** Eleven worlds of 5,000 in the WebRTC sweep had a gap in audio with no failure in force. Most began soon after a call did, on a lossy last mile. In two more, it began as a relay came back from being cut off. In four, a party had been taken to a distant site.

**Causes and fixes.**

| cause | fix |
|---|---|
| A party follows only a candidate that has answered its check. If that answer was lost, it sends to its former edge until it checks again. That edge carried its media for only 0.3 s, and did not take it back, since the new edge [claimed the party](../security/bug-a-replayed-check-takes-the-media.md) | a former edge carries the media for as long as it keeps coming, up to 8 s. Nearly all of that is [best effort](../admission/bug-former-edges-carried-unreserved-media.md) |
| A call's first edge was cut off before the others knew of it, and another took its place. When it came back it drew the far edge to itself, and told no candidate | an edge that gets media again, for a party whose address is in doubt, sends its lead to all candidates |
| That edge then claimed the party, which still answered its challenges, though it might not send it anything | it claims no party whose address is in doubt |
| A distant site took a party whose home seemed dead. Every packet was late from there, but it waited a second before it believed in the home again | if the call is late, or all packets for the party have been for 250 ms, it hands it home at once |

**Cost.** An observer that has been a party's edge for a moment can have its junk carried for 8 s instead of 0.3. The other party's SRTP rejects it.
A party whose call is late may go to a home that is full, or has only just started.

**Two faults in those fixes,** both mended since.

- The former edge let go at the first pause of 300 ms, and a silent Opus sender may send only every 400 ms. If it then spoke, it was not heard until its next check. The edge now waits for 900 ms, which allows for one lost packet.
  It therefore counts each party that leaves it for up to 0.6 s longer, and a drain takes that much longer.
- One late packet and then silence counted as late for 250 ms, and sent a party to a home that was full. Now the late packets themselves must span 250 ms.

**Tests.** `a_browser_that_can_not_yet_follow_its_new_edge_is_still_heard`, `a_browsers_first_edge_that_returns_does_not_keep_its_media`
and `a_browser_goes_home_at_once_from_a_site_where_its_call_is_late`, in `crates/testing/sim/tests/recovery/swept.rs`.
`a_former_edge_carries_a_party_that_goes_on_sending_there` and `a_former_edge_carries_a_party_that_pauses_before_it_can_follow`, in `crates/core/relay/tests/stories/abuse.rs`.
`one_late_packet_does_not_send_a_party_to_a_home_that_is_full`, in `webrtc.rs` beside it.

**Worlds that flipped.** Seed 16 of [`webrtc-fills-a-small-relay`](bug-webrtc-fills-a-small-relay.md) then degraded a call, until a later change of timing. Of its first 40 seeds, 3 did before these fixes and 4 do after.
`away-from-a-full-home` now keeps promise 4, and `late-in-the-receivers-stall` promise 1, probably by timing.
