# A WebRTC party is sent packets twice as its edge changes

Status: partly mended

**Found by** a tester.

**How it showed.** The sender's uplink repeated each packet 100 ms later. At a drain of the receiver's edge, 5 came twice, and at a crash 2 or 3.

**Cause.** Copies are dropped only at the last edge (`ice/src/downlink.rs`), whose `recent` does not move with the party.

**Fix** (`ice/src/session.rs`). The sender's edge drops copies too. A copy goes to the same relay as its original, so no change of edge at either end comes between the two.

**What is left.** If both parties have one edge, its crash loses both records. A copy that the sender itself makes, and sends to its next edge, then comes twice. A tester saw four in six calls. SRTP rejects them. No fix was tried.

**Cost.** A digest of each packet. A repeat of the same bytes within 0.8 s no longer repairs a loss between the edges. Browsers resend video under other numbers.

**Tests.** `a_copy_from_the_senders_uplink_is_not_sent_by_the_receivers_next_edge` (relay stories). Among [the findings' cases](../tests/outside/findings/README.md): `stock/webrtc_copies.py`. `stock/streams.py copies-crash FOLLOW=1` is expected to fail.
