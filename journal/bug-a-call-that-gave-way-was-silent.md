# A call that had to give way after a failure lost its audio too

Status: partly mended

**How it showed.** Seed 73001450 of the first sweep. A relay lost 16%, and its calls moved to a link of 7 Mbit/s that could not hold them all. Three were silent for just over a second. The seed passed at `84367a9`.

**Cause.** The site's leader made the newest calls give way. All their packets then rank with the repair of video, behind its retransmissions, which filled the link.

**Fix.** Their audio, and video at the minimum rate, share the class of admitted video while the link's queue is under 90 ms, as detoured video does.

**Cost.** Calls that have given way can add that much queue to admitted video.

**What is left.** Their full video starves until the receiver has asked for the minimum, which can take just over a second on a lossy path. To rank it higher would degrade the calls that it gave way to.

**Tests.** `a_call_that_gives_way_keeps_its_audio` and `known_issue_a_call_that_gives_way_loses_its_video` in `crates/testing/sim/tests/recovery/swept.rs`.

**Not tested.** By reading, the fix also raises the priority of audio on lapsed tickets.
