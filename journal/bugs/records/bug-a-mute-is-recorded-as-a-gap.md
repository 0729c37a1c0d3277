# A muted WebRTC sender can be recorded as a gap

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A sender pauses for 3 s, with timestamps that stand still or run at 16 kHz. Its network is blamed for a gap.

**Cause.** The meter knows a pause only by timestamps, at the usual rate of the payload type.

**Tried.** Nothing. It could use the packet's estimated time of sending where numbers are consecutive.

**Test.** Expected to fail: `reports/records_misjudge_streams.py mute-still` and `mute-wideband`.
