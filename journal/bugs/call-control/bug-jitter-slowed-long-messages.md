# Jitter on a last mile made long messages slow

Status: mended once the jitter is known, and after a hang-up; open otherwise

**Found by** a tester.

**How it showed.** With up to 80 ms of jitter and no limit on the rate, 16 KiB took 2 s. With 200 ms, seven such messages and a hang-up took 17 to 30 s, and in 3 calls of 75 the receiver left before it had them all. Their sender was told that they were not acknowledged.

**Cause.** [The window for messages](../congestion/bug-a-long-message-stops-audio.md) was halved by any round trip of 40 ms over the least, so it stayed at one fragment.

**Fix.** It allows for the jitter that the trunk had while the window was unused. After a hang-up there is no audio to protect, so it allows a queue of 120 ms, and [the receiver waits](bug-last-words-were-given-up.md).

**What is left.** A burst that begins with the call, or with the jitter, is still slow.

**Tests.** `jitter_is_not_taken_for_a_queue_of_messages` and `a_second_long_message_on_a_thin_uplink_leaves_room_for_audio` (caller), and `media/hang_up_behind_jitter.py`. Expected to fail: `known_issue_a_burst_that_begins_with_the_jitter_is_slow`.
