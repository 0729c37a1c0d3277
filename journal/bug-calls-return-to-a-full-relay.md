# Calls that return to a small relay after a fault can overfill it

Status: open

**How it shows.** Seed 910012 of the plain sweep. A site's only relay, of 19 Mbit/s, is lossy for 2 s. Its callers move to another site, and new calls are admitted there.
They all return later, and one that no fault hit has its video cut to the minimum for 4 s. That breaks promise 4.

**Cause.** Probably that a caller returns home without asking whether there is room, while calls that were admitted away from home hold nothing there. Not traced further.
It is not new: this world broke the promise on 5 of 16 other seeds before the fixes for admission and recovery, and on 1 of 16 after.

**Tried.** Nothing. A caller could reserve at its home edge before it leaves one that works, and stay away if it is refused.

**Test.** `known_issue_calls_that_return_to_a_small_relay_overfill_it`, in `sim/tests/recovery`.
