# A WebRTC party's own uplink was blamed on the overlay

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** All that a party sent was dropped for 0.4 s, and no relay or link was touched. The record blamed the overlay.

**Cause.** The silence moved the party, so neither of its edges saw both ends of the gap. A move from the home site was also always taken for a failure.

**Fix.** The merge counts the packets that the receiver's edge accounts for and the sender's edges do not. If none of those failed, they were lost on the sender's last mile. A WebRTC party's edge at another site has not failed if its trunk is sound.

**Limits.** Without a trunk to that edge, the move still counts as a failure. An edge that hears relays and not its party looks like a dead uplink.

**Tests.** `an_uplinks_outage_that_moves_a_webrtc_party_is_blamed_on_its_last_mile` and `verdicts/uplink_blames_overlay.py`.
