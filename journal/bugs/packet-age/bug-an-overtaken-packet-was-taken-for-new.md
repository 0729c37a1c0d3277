# A packet that was overtaken on a stock client's uplink was taken for new

Status: mended for RTP and DTLS. Other data may be repeated on purpose, so [only some of its copies are dropped](../turn/bug-copies-of-other-data-passed.md). The exception for packets that a receiver may have asked for, which is told below, [has been deleted](../../decisions/clients/an-unknown-age-counts-as-old.md).

**How it showed.** A last mile held one packet for 600 ms while later ones went ahead, and the other party was sent it. A copy that came 1.5 s after its original was sent too, since the last edge had forgotten the first by then.

**Cause.** A wait was worked out only for the newest packet of a stream. An older one was given the same wait.

**Fix** (`wire/src/uplink.rs`). A packet that is behind the newest of its stream is older by the difference of their RTP timestamps, and of their arrivals. That holds for WebRTC and for TURN. One that is over 4,096 behind counts so if the stream has had its timestamp, which a stream that starts again at random has not.

**Cost.** A retransmission under the packet's old number is as old as the original. Browsers use a stream of their own for those. A sender that starts its numbers again under one SSRC can lose a second.

**A copy that comes in time** was dropped for a WebRTC party, but TURN passed it on. It has the very bytes of a packet that is sent again after a NACK, and that must get through. But such a packet has to be asked for. So the receiver's server (`turn/src/overlay/copies.rs`) hands its client an RTP packet again only if that client has sent RTCP since it was last handed it. If it has sent none to this peer for 8 s, its requests may go another way, and it may have any packet again that another of the stream has followed. Each call remembers a second of packets, and 512 at most: 12 kB. A DTLS record of data is never sent twice with the same bytes, so a copy of one within a second is dropped too. STUN and handshakes are never touched, nor is [other data](../turn/bug-repeated-messages-were-taken-for-copies.md) unless it looks like RTP and counts up like it.

**Cost of that.** A sender that repeats an RTP packet unasked, against loss, has the repeat dropped. A client that moves its RTCP to another pair, while its media stays, can miss packets that it asks for, for 8 s. One that asks twice before the first answer comes is handed only that answer, and must ask again if it loses that too.

**What is left.**

- A copy that comes after its receiver's RTCP is passed on. SRTP hides what RTCP asks for, and the server can't see a loss on the last mile. So it sees the same packets as when the first was lost and asked for, and to drop one is to drop the other. With video, RTCP may come every 50 ms, so only a copy that is close behind its original is likely to be caught. SRTP rejects the rest.
- For the same reason an overtaken copy is passed on to a client that sends no RTCP, and so is a copy of anything else, which its sender may repeat on purpose. That includes a stream with no two numbers in a row in the second before, which does not show that it is RTP.

**Tests.** `a_packet_that_was_overtaken_on_the_senders_last_mile_is_dated_by_those_that_overtook_it` (relay stories). In the TURN stories: `a_packet_that_was_overtaken_in_a_clients_uplink_is_not_delivered_late`, `a_packet_that_thousands_have_overtaken_is_not_taken_for_new`, `a_copy_from_a_clients_uplink_is_dropped`, `a_copy_of_a_data_channels_packet_is_dropped` and `so_is_a_copy_that_others_have_overtaken`. `so_is_a_copy_that_follows_its_receivers_rtcp` is the last. `a_packet_that_was_lost_before_the_server_may_be_sent_again` and `what_is_not_rtp_may_be_repeated` show what still gets through.

**Closed** as a true limit: [what is not media](../../decisions/testing/twelve-limits.md#what-is-not-media).
