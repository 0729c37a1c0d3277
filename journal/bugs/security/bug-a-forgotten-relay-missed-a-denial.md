# `deny --wait` exits with 0 while a relay that `enrol` has forgotten carries the denied user's call

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`forgotten_relay_misses_denial.py forgotten`

**Promise.** "One that is cut off can't get it, so `--wait` names each relay that did not answer, and exits with 1 if any may be running" (runbook).

**Trigger.** One fault. A host of `relay --join` is cut off from the fleet and the operator for longer than `--forget-after` (10 s in the case), and its callers still reach it.

**Seen.** 2 runs of 2. "in force at 3 of 3 relays … 0 did not answer", exit 0. All 1,000 packets that she sent from 2 to 22 s later arrived. Before the relay is forgotten, the command names it and exits with 1.

**Cause.** `operator/src/fleet/joining/upkeep.rs`, `forget_the_dead`, takes silence for death, and `cli/src/publish.rs`, `wait`, looks only at listed relays. The relay itself never gives up.

**The tester proposed:** An ephemeral relay that has had no lease for `--forget-after` should end its calls and exit, before it may be forgotten. Or record relays that were removed for silence, and have `--wait` name them for as long as a call can last.

**Fix.** Any change that removes a relay, by `enrol` or by the operator, first asks it. If it neither votes nor refuses the connection, the directory records it as unheard (`publish/departed.rs`).
`deny --wait` asks those too, names each that is seen neither to have stopped nor to have the denial, and exits with 1. An entry goes after eight days, or when another relay is listed at its address.
[The decision](../../decisions/operations/relays-that-were-removed-and-may-run.md) says why the relay does not end its calls instead.

**Cost.** After a host has vanished, so that its address answers nothing, `deny --wait` exits with 1 for eight days. The denial is published and enforced as before. Each such host takes about 110 bytes of the directory for that long.

**Tests.** `a_denial_is_not_reported_as_everywhere_while_a_relay_that_was_removed_unheard_may_run` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/forgotten_relay_misses_denial.py forgotten`.
