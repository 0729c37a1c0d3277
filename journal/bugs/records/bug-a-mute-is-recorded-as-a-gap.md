# A muted WebRTC sender was recorded as a gap

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** A sender paused for 3 s, with timestamps that stood still or ran at 16 kHz. Its network was blamed for a gap.

**Cause.** The meter knew a pause only by timestamps, at the usual rate of the payload type.

**Fix.** It also takes the times of sending that the edge gave the packets, and believes the longer pause. Those rest on challenges, and err towards an earlier time, so a stall is still a gap.

**Tests.** `a_mute_leaves_no_gap_whatever_its_timestamps_do`, and `reports/records_misjudge_streams.py mute-still` and `mute-wideband`.
