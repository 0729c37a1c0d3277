# By ICE, a handshake that was retransmitted with the same bytes never passed

Status: mended

**Found by** a story. werift's code shows that it retransmits so. No real call was seen to fail.

**How it showed.** A packet of a DTLS handshake was sent again after 0.9 s, and dropped as a copy. One loss on the receiver's last mile could so keep a call from connecting.

**Cause.** The filter of copies aged only as new packets came, and while a handshake waits none do.

**Fix** (`RecentPackets::allow_retransmission`). It also ages before a handshake's packet, by when that was sent. So a copy that the overlay has made is still dropped, however late it comes.

**What it cost.** An uplink's copy that is 0.8 s late passes [while the handshake is unfinished](bug-a-data-channels-packets-came-twice.md), and so does a sidecar's repeat.

**Test.** `a_handshakes_packet_may_be_sent_again_until_both_ends_have_finished` (relay stories).
