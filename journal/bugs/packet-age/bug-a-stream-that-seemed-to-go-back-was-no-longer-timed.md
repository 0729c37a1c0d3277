# A stream whose numbers or timestamps seemed to have gone back was no longer timed

Status: mended

**Found by** a tester.

**How it showed.** A WebRTC party came back to a former edge after 11 minutes, or its timestamps stepped back by a minute. When its uplink stalled later, packets came up to 1.5 s late.

**Cause.** `Stream::step` passes over a packet that is behind by either count, and `Uplink::lag` begins a stream anew only if it is behind by both. So its wait stood still for minutes.

**Fix.** A stream begins anew, as old as the last echo allows, at a packet that is ahead by one count and behind by the other, if its timestamp is off by a second or more (ten for video), and no packet has been timed for 150 ms. The audio of a TURN client without ICE had the same mistake for its numbers.

**A first fix** had no such bound, and a tester found that it dropped a third of slow video with B-frames.

**Tests.** `slow_video_that_is_not_in_the_order_of_its_frames_has_not_waited`, `stock/mixed_counts.py slow`, `numbers_that_have_wrapped_elsewhere_do_not_hide_a_queue`, `a_stream_is_still_timed_after_one_of_its_counts_has_gone_back`, `stock/blind.py` and `stock/stepback.py`.
