# A quick restart of an edge silenced WebRTC calls

Status: mended

**How it showed.** A site's only relay was back 0.35 s after a crash, and its parties were silent for up to 2.9 s.

**Cause.** The new process answered the standby's pings, so nobody took over, but it knew no party until that party's next check.

**Fix.** A relay that a trunk shows to have restarted counts as failed for a second. That left out a standby at the same site, where a restart within 30 ms still gave
seconds of silence. Such a standby now bids at once.

**Cost.** Such parties spend a second or two at another site.

**Test.** `webrtc-quick-restart` in `crates/testing/sim/tests/found/webrtc_recovery.rs`, and `a_party_is_moved_however_quickly_its_edge_restarts` in the relay's stories.
