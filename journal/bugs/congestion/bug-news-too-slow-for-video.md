# Video waits over a second for the news of a slower link

Status: open

**How it shows.** The far link of a path of 284 ms gains 171 ms and loses 28%. Audio lives by its copies on the backup, but video has a gap of 1.2 s. It shows on 4 of 9 seeds of that world.

**Cause.** Only the sender's edge can take the backup. The far gateway must first measure the new delay, over a round trip of the slow link, and its news then has to travel back over the first link.

**What was tried.** Earlier, [a trickle of video on the backup](../../decisions/one-hop/paths-that-are-only-just-in-time.md#a-second-look-packet-by-packet). It closed the gap with packets that no decoder could use, and was taken out.
Not tried: the receiver's edge sees at once that audio comes only by the backup, and could say so to the sender's edge by that path.

**Test.** `known_issue_video_waits_for_news_that_takes_a_second`, in `sim/tests/found/paths.rs`.
