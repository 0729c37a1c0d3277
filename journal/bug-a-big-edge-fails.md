# The loss of a big edge degrades its siblings' own calls

Status: open

**How it showed.** `sim-big-relays` [breaks promise 4](../docs/scale.md). So does its busiest site at a twenty-fifth of the size: 6,400 calls on four relays, of which one dies and another is later paused.
With six sites, 72 of 1,140 measured calls were degraded though no fault hit them, and there were 17,769 needless changes of edge. At `84367a9` those were 78 and 16,678.
At a hundredth of the size the promise holds. The full size has not been run since.

**Cause.** Not traced to the end. No link or relay dropped anything from a queue. The survivors seem to fall behind as they resume some 1,500 callers at once, so that their own callers take them for dead and move too, some to another site.
[Part of that is the model's](what-modelled-calls-pay.md#the-big-edge), which gives all of a relay's signals one core for each 25 Gbit/s.

**Tried.** [Keeping processor time for a sibling's calls](bug-no-time-for-a-dead-siblings-calls.md) covers their media, and not this burst. The gaps of the calls that were not hit begin 0.35 to 0.4 s after the crash, when standbys are dialled again.
But the model's own handshakes are not the cause: with those made free, over a hundred calls were still degraded. An edge could answer its own callers before it resumes others.

**Test.** `known_issue_the_loss_of_a_big_edge_degrades_its_siblings_own_calls` in `crates/testing/sim/tests/runs.rs`.
