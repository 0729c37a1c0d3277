# The runbook's steps leave a stolen host of `relay --join` in the fleet

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`stolen_host_joins_again.py runbook`

**Promise.** "A stolen relay", steps 1 and 2 (runbook). P78: a removed relay gets nothing more.

**Trigger.** Those two steps, 5 s apart, on an unchanged host that is restarted when it exits, as deploy.md asks.

**Seen.** 2 runs of 2. After step 1 the relay exits, is restarted, and joins with a new key. After step 2 it is `paris/2`, and ready. No later step removes it. With step 2 first, it stays out.

**Cause.** The runbook's order. `operator/src/fleet/joining/host.rs`, `join`, makes a new key whenever the old one was removed.

**The tester proposed:** Replace the token first, and then look for relays that have joined since the theft.

**Fix.** When the operator's file takes out an ephemeral relay, the directory records its address, and the fingerprints of the last four tokens that hosts have joined with. The registrar refuses that address under those tokens, whatever the key.
So the host stays out, with its disk or without, while other hosts go on joining. A new token ends that, and so do `join --replace` and eight days. See [the decision](../../decisions/operations/relays-that-were-removed-and-may-run.md).

A thief who has the token can still name another address, and only a new token stops that. So the runbook now replaces the token first, and then looks for relays that have joined since the theft.

**Cost.** An honest host that gets the same address is refused too, with a message that says why.

**Tests.** `a_host_that_the_operator_has_removed_stays_out_until_the_token_is_replaced` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/stolen_host_joins_again.py runbook`.
