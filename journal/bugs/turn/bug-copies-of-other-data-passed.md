# TURN passed on an uplink's copies of RTCP, and of a client's own format

Status: no fix is possible for what is left

**Found by** a tester, by reading.

**How it showed.** In a story, an uplink copied packets that were neither RTP nor DTLS, and the other client got them twice.

**Cause.** Such data may be repeated on purpose, so none of it was filtered.

**Fix** (`rtp/src/duplicates.rs`). After 16 packets in a row that all differ, a format counts as one that numbers its packets, and a copy is dropped. A packet that comes a third time is meant to, and ends that.
To filter everything would drop frames of silence and heartbeats in calls with no fault.

After a handshake of DTLS, reports are SRTCP, which numbers them. So every copy of those is dropped, from the first. A tester saw that a call's first 16 passed.

**What it cost.** In such a format, the first deliberate repeat of a packet within two seconds is lost.

**What is left.** A copy passes among a format's first 16 packets, in a format that repeats itself, if the uplink makes two, or [after 64 copies in a row](bug-repeats-that-alternated-were-dropped.md). Each looks just like frames of silence or a tone, which a call with no fault must carry. STUN is not filtered, nor is a DTLS handshake until both ends have sent media or data.

**Tests** (TURN stories). `a_copy_is_dropped_in_any_format_whose_packets_have_all_differed` and `so_are_all_copies_of_srtcp_and_of_a_handshake_that_both_ends_have_finished`. `what_is_not_rtp_may_be_repeated` shows what still passes.

**Closed** as a true limit: [what is not media](../../decisions/testing/twelve-limits.md#what-is-not-media).
