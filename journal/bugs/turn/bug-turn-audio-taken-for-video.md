# A burst cost a TURN call 15 s of audio

Status: mended

**How it showed.** After a stall of 1 s, on links with no room for video, a call's audio stopped for 15 s.

**Cause.** The burst overflowed the bucket by which speech is told from video. The flow was then video for 15 s, and video was refused.

**Fix.** An RTP flow of small packets becomes video only if it stays too fast for a second. Until then only the excess counts as video.

**Cost.** Video in small packets has up to 160 kbit/s taken for audio in its first second.

**Test.** `a_burst_of_audio_is_not_taken_for_video_that_was_refused` and `video_in_small_packets_is_still_video` in TURN's stories.
