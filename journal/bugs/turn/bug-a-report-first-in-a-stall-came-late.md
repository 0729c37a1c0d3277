# RTCP that was first in a TURN client's stalled uplink came late

Status: partly mended

**Found by** a tester.

**How it showed.** After a cut of 1 s, one report came up to 1.85 s old.

**Cause.** RTCP has no timestamp that a relay can read, and was given the wait of the audio before the stall.

**Fix.** A report that follows 0.5 s without RTP has waited for all of that, until the client answers something.

**What it cost.** A client that stops all its media can lose one report.

**What is left.** A stall of under 0.5 s looks like the silence of muted Opus. A client without ICE can't be asked.

**Tests.** `a_report_that_is_first_in_a_stalled_uplink_is_not_delivered_late` (TURN stories). Expected to fail: `known_issue_a_packet_that_is_not_rtp_is_held_up`. Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_late_rtcp.py`.
