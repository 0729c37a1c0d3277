# A test of a paused party failed by chance

Status: mended

**Found by** a run of the tests.

**How it showed.** `what_waited_in_a_paused_party_is_dropped_and_counted` once counted no stale packet, on overloaded cores.

**Cause.** Probably this, though it was not reproduced. The test sent its packet as soon as `kill` had returned, when some of the party's threads may still run.

**Fix.** It waits until all of them have stopped. Its assertions are unchanged.

**Tests.** That test.
