# A stream that is taken now for audio and now for video is recorded as lost

Status: open

**Found by** a tester, with a scripted client. `cc437d93` has it too.

**How it shows.** The receiver gets 1,527 of 1,528 packets. The record says that 928 of video were lost, and blames the sender's last mile.

**Cause.** Its timestamps step as audio's do, so its small packets count as audio and its large ones as video. The meter keeps a series for each kind, and each misses the other's numbers.

**Tried.** Nothing for a call's main stream. A series of RTP could be known by its SSRC alone.

**Test.** Expected to fail: `reports/two_kinds.py`.
