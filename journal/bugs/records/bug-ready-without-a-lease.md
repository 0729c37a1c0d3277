# A relay that started no calls passed `/readyz`, and counted no refusal

Status: mended

**Found by** a tester.

**How it showed.** With three relays of five down, every call was refused. `/readyz` gave 200, `status` exited with 0, and no alert paged.

**Cause.** Readiness did not look at the lease, and a caller that was sent away for want of one was not counted.

**Fix.** It does, and such a caller counts as refused.

**Tests.** `a_relay_without_a_lease_is_not_ready_and_counts_the_callers_that_it_sends_away` (relay).
