# Video whose timestamps never moved was dropped after each pause

Status: mended. It came with counting a stop of a TURN client's uplink in the age of its video.

**How it showed.** In a story, a client without ICE sent large RTP packets that all had one timestamp. After a pause of a second, 15 of them were dropped as late.

**Cause.** A pause that the timestamps do not explain counts as a wait, and these explain none.

**Fix** (`turn/src/overlay/uplink.rs`). A pause counts only once the timestamps have moved.

**Cost.** A stop within a client's very first frame is not seen, so the rest of that frame can be delivered late.

**Test.** `one_user_can_not_reserve_a_link_with_a_packet_to_each_of_many_pairs`, in the TURN stories.
