# A run ended `superseded` with no later process

Status: mended

**Found by** a tester.

**How it showed.** While the cell was paused, A rejoined without state, sent a message, and was offline for 2 s. Its only process then ended `superseded`.

**Cause.** [A run that is held up before its first record](../../decisions/call-control/only-a-fresh-start-takes-over.md) yields to one that it did not know of. It called that `superseded` if it had heard the other party at all, though the clocks showed the record to be an earlier run's.

**Fix.** If they do, it ends as `lost`, and may join again. It still yields, since wrong clocks must not put its messages out of order.

**Tests.** `one_that_yields_to_an_earlier_incarnation_is_not_called_superseded` (the caller's stories), and `restarts/held_up.py superseded` and `ringing` among [the findings' cases](../../../tests/outside/findings/README.md).
