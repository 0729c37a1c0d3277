# A standby takes any stream for proof of its party

Status: open

**How it showed.** In a story, a WebRTC party left. Two seconds later another call's media came from its address to its standby, with no check before it, as when a NAT gives a running call a new port.
Then the edge died. In 2 s the standby passed 99 of those packets to the first call's other party, and 81 back. SRTP would reject them.

**Cause.** An address that is [in doubt](bug-reused-address.md) is proved by a packet of a stream that the party has sent before. But `Session::on_media` learns streams from that same address, so any stream is known by its second packet.
By reading, the newcomer's later checks don't end that, since its own media keeps the address proved.

**No fix was tried,** for want of time. It is not enough to learn nothing from an address in doubt: a standby knows none of its party's streams, so a failover would wait for the party's next check.
The edge would have to name those streams to its successors, which changes a format.

**Test.** `known_issue_a_standby_takes_another_calls_stream_for_proof_of_its_party`, in `crates/core/relay/tests/stories/webrtc.rs`.
