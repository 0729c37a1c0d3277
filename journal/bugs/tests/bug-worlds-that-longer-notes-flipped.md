# Two pinned worlds broke when notes and records grew

Status: open

**How it showed.** [Notes and records grew by a few bytes](../call-control/bug-two-incarnations-with-one-tag.md), and senders began to record more receipts. That shifts the timing of every simulated world.
In `trickle-behind-the-gate`, a call's video now stops for 1,271 ms. In `far-apart`, whose links are full, an admitted call is degraded on seed 1.

**Cause.** Not traced. The first world was no better before: it broke promise 1 or 4 on 16 of 40 other seeds, and does on 18 now.
Of seeds 1 to 24, four lose as much at the cut as its own does. Two of those have a gap of over a second, and had before. The second [already broke promise 4](../failover/bug-call-begins-as-an-edge-dies-in-a-full-world.md) on about one seed in 25.

**Tried.** Nothing. The changes that exposed them mend lost and repeated messages, which is worse. Both are still checked on their own seeds: the first for its audio and for a gap of under 1.4 s in its video, and the second for how much it admits and for promise 1.

The first has passed on its own seed again since [the timing shifted once more](bug-worlds-that-more-signals-flipped.md).

**Tests.** `known_issue_video_stops_for_a_second_behind_that_gate` in `crates/testing/sim/tests/found`, and `far_apart_degrades_no_call_on_its_own_seed` in `bound` beside it.
The second was an expected failure, and now asserts the promise on the same seed. The bug stays open: nothing was done to mend it, and no pinned seed shows it now.
