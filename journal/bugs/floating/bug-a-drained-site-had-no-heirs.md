# While a site is drained, its addresses have no heir

Status: open.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "an unchanged client on UDP outlives its relay". "Allocations at a floating address move to a sibling at once" on SIGTERM (turn.md). In a drain "TURN calls stay" (runbook).

**Trigger.** `meshline drain --site london`, and then one of its three relays is killed or stopped.

**Seen.** `drained.py kill`: 4 of 4 calls ended, with two living siblings. `drained.py upgrade`: the relay keeps its address, and waits for `drain_s`. Without the drain no call was lost.

**Cause.** `Address::is_fit` counts a drained relay as unfit to be an heir, even if every sibling is drained too.

**Proposed fix.** A drained relay should be the last choice of heir, and not none.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/drained.py kill`, `floating/drained.py upgrade`.
