# A call that had to give way after a failure lost its audio too

Status: partly mended

**How it showed.** Seed 73001450 of the first sweep. A relay lost 16%, and its calls moved to a link of 7 Mbit/s that could not hold them all. Three were silent for just over a second. The seed passed at `84367a9`.

**Cause.** The site's leader made the newest calls give way. All their packets then rank with the repair of video, behind its retransmissions, which filled the link.

**Fix.** Their audio, and video at the minimum rate, share the class of admitted video while the link's queue is under 90 ms, as detoured video does.

**Cost.** Calls that have given way can add that much queue to admitted video.

**What is left.** Their full video starves until the receiver has asked for the minimum, which can take just over a second on a lossy path. To rank it higher would degrade the calls that it gave way to.

**Tests.** `a_call_that_gives_way_keeps_its_audio` and `a_call_that_gives_way_gets_its_video_back_on_these_seeds` in `crates/testing/sim/tests/recovery/swept.rs`.
The second was the expected failure for what is left. That showed on 1 seed of 50, and since a change of timing on none of 200. Nothing was done to mend it, so it stays open.
Their audio starves too while reserved calls keep the queue over 90 ms. [One cause of that](bug-a-second-round-of-preemption-came-late.md) is mended, and 1 seed of 300 still breaks the promise.

**A fault in that fix.** It also raised the audio of calls whose tickets had lapsed. When twelve of those came back to a full link of 3 Mbit/s, an admitted call lost 10 packets.
Now only a leg that a site leader has made to give way has that rank, and only at that edge. The test is `nor_does_the_audio_of_a_dozen_such_calls`, in `crates/core/relay/tests/stories/overbooking.rs`.
So a call that has given way, and then changes its edge, loses that rank.

When 24 come back at once, the admitted call loses some 340 packets in 2.5 s, with either rank. That was not traced, and is the expected failure after that test.
