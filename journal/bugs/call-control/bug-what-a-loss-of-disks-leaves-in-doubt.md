# After a loss of disks, two incarnations can't be put in order

Status: no fix is possible for what is left

**Found by** the random histories, once a tester had noted what their judges left out.

**The judges.** One loss of disks turned off those of repeats and of succession for a whole history, and a party that had once paused was never held to its state again.
Now a loss excuses only what spans it, no state is ever handed a message twice, and a state that was always kept and used alone is not called old. In 90,000 fresh histories, two then failed. The second fails the earlier judges too.

**How it showed.**

- A party joined without state after the cell's loss, and was then killed. The other party went back to a state from before the loss. The first got `StaleState` for its latest state.
- Two incarnations of a receiver ran. One held an acknowledged message, which the cell then lost. The other was handed a later message, and then the first handed over its own. Both had been told of the loss, and each app's own order was right.

The second showed again with `MESHLINE_WINDOW=8`, on seed 72828129.

**Cause.** Turns begin again in a cell that has lost its records. So a stream from before the loss, which the old state names, can have a higher turn than one since. And nothing was left to tell either receiver what the other held.

**Fix.** None is possible for the first, which is a refusal and no wrong answer. A stream that really came later, and whose record was lost, looks just the same as the first, and to go on after that would repeat or reorder messages.
The second no longer happens, since a run takes a message only under [a lease](bug-repeats-without-a-mark.md).

**Tests.** Tests of the limit, in the caller's `histories.rs`: `a_stream_from_before_a_loss_can_make_the_latest_state_look_old_but_takes_nothing_back`. `a_replaced_receiver_hands_over_no_lost_mail_…` holds.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
