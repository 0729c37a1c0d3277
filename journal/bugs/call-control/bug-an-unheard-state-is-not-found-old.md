# An old state that nobody had heard of was not found old

Status: mended. Its cost is a known issue.

**How it showed.** In the outside story `histories`, at `ecd3d45` on seed 854298, a message was delivered and acknowledged after 32 later ones. Nothing was lost or repeated. It is as old as `84367a9`.

1. A party joins with a new state file, saves a message, and is killed before the mailbox or the other party has heard of it.
2. It joins without that file, and its later messages are acknowledged.
3. It is killed, and goes back to the first file. It gets no `StaleState`, and sends the first message.

**Cause.** No record named that state as replaced, and `Succession::is_heir` took a state that never had a stream for as new as none, even if it held messages.

**Fix.** Such a state, if it carries messages over, gets `StaleState` when the record or the other party shows a stream that it had not heard of.
Until it takes over, a party saves the latest stream that it has heard of, so a kill while the store is down does not make it look old.

**Cost.** A party gets that error with its latest state if an earlier process of it ran with another state or none, and it saved messages and was killed before it heard of that one. Those messages were not acknowledged, and it must join without the state.
Swap steps 1 and 2, and every disk is the same, so only a clock could tell the two apart. State files have one more field, and older ones are still read.

[Relays](../../decisions/call-control/relays-order-a-partys-runs.md) can't tell either, since the state's writer never reached one. Its age would have to come from its device's wall clock. A step back would then turn this refusal into messages out of order, so that was not built.

**Tests.** In `crates/core/caller/tests/stories/promise.rs`: `an_old_state_that_never_took_over_…` and `the_latest_state_goes_on_though_…`. The cost shows in `a_new_state_that_had_heard_nothing_is_refused_and_its_party_joins_without_it`.
The history test had no rule for this order. With `judge_carried`, history 1393 failed before the fix. `unheard_state` in [the check from outside](../../../tests/outside/README.md) now holds.

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
