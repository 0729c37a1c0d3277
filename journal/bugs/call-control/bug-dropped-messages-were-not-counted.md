# Messages were dropped, and the summary counted none

Status: mended

**Found by** a tester.

**How it showed.** A party resumed while the other was away, sent three messages and hung up. None came, and it ended with `unacknowledged: 0`. So did one that joined again after its own hang-up.

**Cause.** The count was the last number written less the last acknowledged, and giving messages up winds the former back.

**Fix.** `Outgoing` counts what it gives up. C has `meshline_unacknowledged`.

**Tests.** `messages_that_are_given_up_…` (the caller's stories), and `goodbyes/dropped_uncounted.py` among [the findings' cases](../../../tests/outside/findings/README.md).
