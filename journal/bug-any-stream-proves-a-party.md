# A standby took any stream for proof of its party

Status: partly mended

**How it showed.** In a story, a WebRTC party left. Two seconds later another call's media came from its address to its standby, with no check before it, as when a NAT gives a running call a new port.
Then the edge died. In 2 s the standby passed 99 of those packets to the first call's other party, and 81 back. SRTP would reject them.

**Cause.** An address that is [in doubt](bug-reused-address.md) is proved by a packet of a stream that the party has sent before. But `Session::on_media` learned streams from that same address, so any stream was known by its second packet.

**Fix.** From an address that may be another's, a relay takes only the streams that it knows. It drops the rest, and learns nothing from them.
A standby has heard none of its party's streams, so the edge names them in the two messages that put an address in doubt there, `Absent` and `Moved`. Neither is sent while a party stays where it is.

**Cost.** Each of those messages has one more field. A successor that doubts an address, and has not been told the streams, serves the party only from its next check there.
That is so if the edge dies while the party is silent too, for about half a second or more, or if the edge is of an earlier version. A party that has sent no RTP needs a check as well.
It is also so if the standby alone has come to doubt the address, or the party comes back with only a new stream. Those waits [break the promise of one second](bug-a-doubted-party-waits-for-its-check.md).

**What is left.** A relay still learns any stream from an address that it does not doubt. So a newcomer passes for the party if it sends within about 0.7 s of the party's leaving.
By reading, it also does at a candidate that neither got `Absent` nor has challenged the address in vain, and its later checks don't end that, since its own media keeps the address proved.
No fix was tried for these. Every lead could name the streams, but a party may begin a new one at any time, and only a check could tell that from a newcomer's.

**Tests** (`crates/core/relay/tests/stories/webrtc.rs`). `a_standby_takes_only_the_partys_own_stream_for_proof_of_it`, which also shows that the party itself is served.
`known_issue_a_stream_that_comes_just_after_a_party_has_left_passes_for_its_own` is expected to fail.
