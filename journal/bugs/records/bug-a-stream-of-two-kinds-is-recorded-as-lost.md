# A stream that is taken now for audio and now for video is recorded as lost

Status: mended

**Found by** a tester, with a scripted client. `cc437d93` has it too.

**How it showed.** The receiver gets 1,527 of 1,528 packets. The record says that 928 of video were lost, and blames the sender's last mile.

**Cause.** Its timestamps step as audio's do, so its small packets count as audio and its large ones as video. The meter kept a series for each kind, and each missed the other's numbers.

**Fix** (`wire/src/reception`). A series of RTP is known by its SSRC alone. A loss counts for the kind of the packet that shows it.

**Tests.** `a_stream_that_is_taken_for_both_kinds_loses_only_what_is_missing` (rtp). The case is `reports/two_kinds.py`.
