# While a site is drained, its addresses have no heir

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "an unchanged client on UDP outlives its relay". "Allocations at a floating address move to a sibling at once" on SIGTERM (turn.md). In a drain "TURN calls stay" (runbook).

**Trigger.** `meshline drain --site london`, and then one of its three relays is killed or stopped.

**Seen.** `drained.py kill`: 4 of 4 calls ended, with two living siblings. `drained.py upgrade`: the relay keeps its address, and waits for `drain_s`. Without the drain no call was lost.

**Cause.** `Address::is_fit` counts a drained relay as unfit to be an heir, even if every sibling is drained too.

**Fix.** A relay now reports one of four degrees of fitness: fit, drained, leaving, or unable. The heir is the fittest sibling, and a holder hands over only to a fitter one.
So in a drained site a crash and an upgrade go as in any other, and the drain itself moves nothing.

A relay also judges its siblings by its own directory. Without that, the first to hear of a site's drain handed all its addresses to those that had yet to hear.

**Tests.** `a_relay_that_is_drained_or_stopping_is_the_last_choice_of_heir` in `core/floating/tests/histories/records.rs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/drained.py kill`, `floating/drained.py upgrade`.
