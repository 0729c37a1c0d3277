# The loss of a big edge degrades its siblings' own calls

Status: partly mended

**How it showed.** `sim-big-relays` broke promise 4. So did its busiest site at a twenty-fifth of the size: 6,400 calls on four relays, of which one dies and another is later paused.
With six sites, 72 of 1,140 measured calls were degraded though no fault hit them, and there were 17,769 needless changes of edge. At `84367a9` those were 78 and 16,678.
At a hundredth of the size the promise holds.

**Cause.** There are two.
- For one failure it is [the model's](../../decisions/testing/what-modelled-calls-pay.md#the-big-edge). That gives one core of a relay's four all of its signals, and every packet of the measured calls. The survivors fall silent for 30 ms as they resume
  some 1,500 callers, and their own callers move too. When all four cores share that work, as lanes would, every measured call is usable and nobody moves needlessly.
- With a second edge paused, two relays have the work of four. A relay keeps time for the loss of one sibling only. Then a third of the calls are unusable even with all cores, and not only those that fled.

**Tried.** [Keeping processor time for a sibling's calls](../admission/bug-no-time-for-a-dead-siblings-calls.md) covers their media, and not this burst. The gaps of the calls that were not hit begin 0.35 to 0.4 s after the crash, when standbys are dialled again.
But the model's own handshakes are not the cause: with those made free, over a hundred calls were still degraded. An edge could answer its own callers before it resumes others.

Survivors were also made to warn their callers of a sibling's death, and those then bore a silence of 300 ms and did not move. That was far worse: none of the calls that were not hit stayed usable, against 65%,
and 352 calls broke promise 1, against one. So the moves are no false alarm. The modelled core stays overloaded for seconds, and callers who leave are what relieves it. The change was left out.

**Since then** the model shares the signals of calls among all cores, and `sim-big-relays` keeps every promise. The loss of two edges is still open.

**Tests.** `one_big_edge_dies_unnoticed_by_the_calls_of_siblings_that_use_all_their_cores`, and `known_issue_the_loss_of_a_big_edge_degrades_its_siblings_own_calls` in `crates/testing/sim/tests/runs.rs`.
