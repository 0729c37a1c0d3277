# Two WebRTC calls were crossed when a NAT gave one party the other's port

Status: no fix is possible for what is left

**Found by** a tester.

**How it showed.** Two parties behind one NAT had different edges, and within half a second one was given the other's port. For 15 s the calls were crossed both ways, though every party went on checking. So were two calls with one edge and one fixed SSRC.

**Cause.** A newcomer [was known](../security/bug-any-stream-proves-a-party.md) only at its own edge, and only by an SSRC that the address's owner did not use. But it follows the media that still comes to that port, and so turns to the other call's edge. That relay learned its stream as the owner's, and each packet then proved the address.

**Fix** (`ice/src/newcomer.rs`). That relay is the newcomer's candidate too, and has been told its streams. A stream that is new to the owner, and named for a session with which the owner shares none, is that session's.
With one SSRC, a packet is the newcomer's if it goes on from that party's numbers, and is over 100 from the owner's. The owner's own check from that address ends either verdict.

**Cost.** A party that begins a stream whose SSRC only another, unlike party uses, loses it until its next check.

**What is left.** The address is [still sent its former call](bug-reused-address.md) for 0.5 s, and the newcomer is not served there for about 9 s. The calls can still be crossed if the newcomer's stream is so new that its edge has yet to name it, or if the owner has sent no RTP.
They also can if both use one SSRC, and either have different edges or numbers within about 125 of each other. The relay then sees what it would if the owner had begun a stream, or skipped some numbers.

**Tests** (relay stories). `a_newcomer_that_follows_another_calls_media_does_not_pass_for_its_party` and `two_calls_with_one_ssrc_are_told_apart_by_their_numbers`. Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/crossed.py`.

**Since then,** a new stream [holds an address only until the newcomer checks there](../security/bug-any-stream-proves-a-party.md), or an owner that is libwebrtc has missed two checks.

**A new stream is named at once.** It used to wait for the next lead, up to 8 s. The edge now sends its candidates a `Streams` message at its next review, within 100 ms (`ice/src/election/whereabouts.rs`). Earlier relays drop it.
It is best effort, and a party can cause one a second after a burst. [Paired seeds](bug-an-uplinks-copies-pass-a-change-of-edge.md) show no cost. The test is `nor_if_its_stream_has_only_just_begun`.

A first form had the candidates learn those streams, as they do from a lead. A learnt stream is proof of the party, and a new one may be from the next owner of its address. So that form had to wait until an older stream or a check had confirmed it,
and the calls of a muted party that began a stream were still crossed. The names now serve only to know a newcomer by, so they need no wait.

**Closed** as a true limit: [an address changes hands](../../decisions/testing/twelve-limits.md#an-address-changes-hands).
