# The runbook's steps leave a stolen host of `relay --join` in the fleet

Status: open.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`stolen_host_joins_again.py runbook`

**Promise.** "A stolen relay", steps 1 and 2 (runbook). P78: a removed relay gets nothing more.

**Trigger.** Those two steps, 5 s apart, on an unchanged host that is restarted when it exits, as deploy.md asks.

**Seen.** 2 runs of 2. After step 1 the relay exits, is restarted, and joins with a new key. After step 2 it is `paris/2`, and ready. No later step removes it. With step 2 first, it stays out.

**Cause.** The runbook's order. `operator/src/fleet/joining/host.rs`, `join`, makes a new key whenever the old one was removed.

**Proposed fix.** Replace the token first, and then look for relays that have joined since the theft.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/stolen_host_joins_again.py runbook`.
