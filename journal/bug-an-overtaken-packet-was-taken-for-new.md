# A packet that was overtaken on a stock client's uplink was taken for new

Status: partly mended

**How it showed.** A last mile held one packet for 600 ms while later ones went ahead, and the other party was sent it. A copy that came 1.5 s after its original was sent too, since the last edge had forgotten the first by then.

**Cause.** A wait was worked out only for the newest packet of a stream. An older one was given the same wait.

**Fix** (`wire/src/uplink.rs`). A packet that is behind the newest of its stream is older by the difference of their RTP timestamps, and of their arrivals. That holds for WebRTC and for TURN.

**Cost.** A retransmission under the packet's old number is as old as the original. Browsers use a stream of their own for those. A sender that starts its numbers again under one SSRC can lose a second.

**What is left.** A copy that comes in time is dropped for a WebRTC party, but TURN passes it on, as any network would. No fix was tried for that. A packet that is over 4,096 behind is taken for new, and SRTP rejects it.

**Tests.** `a_packet_that_was_overtaken_on_the_senders_last_mile_is_dated_by_those_that_overtook_it` (relay stories); `a_packet_that_was_overtaken_in_a_clients_uplink_is_not_delivered_late` (TURN stories).
`known_issue_a_copy_from_a_clients_uplink_is_passed_on`, also there, is expected to fail. No test shows the packet that is so far behind.
