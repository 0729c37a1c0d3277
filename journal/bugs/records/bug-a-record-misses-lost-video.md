# A call that lost most of its video was recorded as usable

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** A WebRTC party lost 3,756 of 4,955 packets of video in one outage, and the record said 0%. So it did for the loss of a second stream.

**Cause.** The meter took a step of 3,000 numbers for a new stream, and followed one stream of each kind.

**Fix.** A larger step is a loss if the stream could have sent so many meanwhile, at four times its mean rate. The meter follows up to 18 streams, and adds up those of a kind. The record now has 3,755 of those 3,756 packets.

Counting at both edges and subtracting would not have shown these: the packets were lost before any edge.

**A bug of that fix.** A tester's clean calls in Chromium were blamed on a last mile, in 3 of 8. Chromium probes with resent packets, edges drop the surplus, and the meter now took that for lost video.
A lesser stream of video whose timestamps go back now adds no loss or gap (`resends_that_an_edge_has_dropped_are_no_loss`). So a second stream with B-frames adds none either.
In one more call, probes were taken now for audio and now for video, and each kind missed the other's numbers. Such a lesser stream is left out too. [A call's main stream is not](bug-a-stream-of-two-kinds-is-recorded-as-lost.md).

**Tests.** `a_long_outage_is_lost_and_a_leap_in_the_numbers_is_not`, `each_stream_is_metered`, and `reports/records_misjudge_streams.py video-outage` and `second-stream`.
