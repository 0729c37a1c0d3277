# A standby took any stream for proof of its party

Status: no fix is possible for what is left. For a newcomer whose stream that relay has never had, no fix is possible that keeps the first promise.

**How it showed.** In a story, a WebRTC party left. Two seconds later another call's media came from its address to its standby, with no check before it, as when a NAT gives a running call a new port.
Then the edge died. In 2 s the standby passed 99 of those packets to the first call's other party, and 81 back. SRTP would reject them.

**Cause.** An address that is [in doubt](../webrtc/bug-reused-address.md) is proved by a packet of a stream that the party has sent before. But `Session::on_media` learned streams from that same address, so any stream was known by its second packet.

**Fix.** From an address that may be another's, a relay takes only the streams that it knows. It drops the rest, and learns nothing from them.
A standby has heard none of its party's streams, so the edge names them in the two messages that put an address in doubt there, `Absent` and `Moved`. Neither is sent while a party stays where it is.

**Cost.** Each of those messages has one more field. A successor that doubts an address, and has not been told the streams, serves the party only from its next check there.
Leads name them too, so that is so only in a call's first seconds, or if the edge is of an earlier version. A party that has sent no RTP needs a check as well.
So does one that comes back with only a new stream. Those waits [break the promise of one second](../webrtc/bug-a-doubted-party-waits-for-its-check.md).

**Before any doubt** (`ice/src/newcomer.rs`). A newcomer that sends no check first is in a running call, and sends its media only to its own edge. That relay knows where its audio had got to.
So audio that goes on from there, at another session's address, is dropped with that party's other streams, and puts the address in doubt. Two apps that use the same SSRC and nearly the same numbers lose a packet.
A party that has sent no audio for half a second is known in the same way by its video.

**What is left.** The newcomer's other streams pass until the next packet of that one comes. One that has sent no RTP to that relay, or now sends only a new stream, still passes for the party, if it sends within about 0.7 s of the party's leaving, and its own media then keeps the address proved.
The party itself may begin a new stream at any time, and only a check could tell the two apart. To wait for one would silence a muted party for seconds whenever it turns on its camera.

**Tests** (`crates/core/relay/tests/stories/webrtc.rs`). `a_standby_takes_only_the_partys_own_stream_for_proof_of_it`, which also shows that the party itself is served, `a_running_call_that_is_given_a_partys_port_does_not_pass_for_it` and `nor_does_one_that_sends_only_video`.

**Since then,** pages and sidecars [sign their echoes](../../decisions/clients/pages-and-sidecars-sign-their-echoes.md), so a new stream passes for theirs for 0.5 s and a round trip at most. What is left above holds for bare parties. The stories are in `signed_echoes.rs`.

**For a bare party,** such a stream used to hold the address for good, even against its sender's own checks. Now it is on trial until the party checks, or an earlier stream goes on (`ice/src/session/new_streams.rs`). At first no other relay was told of it until then. A tester found that a second of loss just after an unmute then cost 3.2 s, so they are told.
It is forgotten, with the proof that it gave, at another call's check from that address, or for libwebrtc once it has flowed for two of the party's checks: 8 s, or 13 in a young call. At first that time counted for every stack, and a tester found that it cut off one which checks only while idle. No new stream is learned at an address that another call has claimed.
A forged check in such a trial silences the party until its next check. A party that sends no checks, as GStreamer, has no trials, so a new stream still holds its address. So does one that never checks, at any address but libwebrtc's.
The tests are `such_a_stream_keeps_a_bare_partys_address_only_until_its_sender_checks_or_the_party_has_missed_two_checks` and the three after it.

Tests of the limit: `a_newcomers_stream_passes_for_a_partys_own_only_if_…` and `such_a_stream_keeps_a_bare_partys_address_only_until_…`.

**Closed** as a true limit: [an address changes hands](../../decisions/testing/twelve-limits.md#an-address-changes-hands).
