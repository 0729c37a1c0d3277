# A restart renews an allocation's day

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "An allocation outlives its credential by a day at most" (turn.md; SECURITY.md).

**Seen.** `day.py upgrade`, with the relays' clocks stepped by 50 minutes at a time: after one upgrade at 20 hours, Refresh still succeeded at 32.5 hours, on a credential of ten minutes. With no restart it ended at 24.

**Cause.** `own_time` in `Server::adopt` saturates at zero, and a relay's clock begins at 72 to 143 minutes (`daemon/src/clock.rs`). So a restarted relay takes any allocation to be that young. `far_age` is cut in the same way.

**The tester proposed:** Record when it must end, and not when it was made.

**Fix.** The relay's clock begins at three days. Recording the end would have mended only the lifetime, and left `far_age` and the ages of records cut short. So no record has changed, and those of 0.3.0 are read rightly too.

**Tests.** `a_new_clock_can_tell_the_age_of_an_allocation_that_is_a_day_old`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/day.py upgrade`.
