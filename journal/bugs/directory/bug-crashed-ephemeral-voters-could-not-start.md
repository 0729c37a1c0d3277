# One permanent host that is down for 30 s makes ephemeral hosts most of the voters. If they crash, they can't start again, and the fleet admits no calls

Status: open.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`crashed_voters_can_not_join.py crash`, and `gone`

**Promise.** "Keep permanent hosts at three sites, to vote" (deploy.md). "Once most voters have been down together, those that return wait for all the rest" (directory.md). "Killing, pausing, cutting off or restarting a node may cost time" (the brief).

**Trigger.** In the usual fleet one permanent host is down, as for a reboot. Within 30 s the five voters are two permanent hosts and three ephemeral ones. The autoscaler's hosts then crash together (`crash`), or are terminated without notice (`gone`). The permanent host returns.

**Seen.** `crash`: 2 runs of 2. Every host was started again, with its disk. After 96 s and 30 starts, 0 of 9 relays were ready, and a call was refused. Each start ends with "the fleet has not confirmed the directory that lists this relay". With `enrol` **stopped**, all nine were ready in 6 s.
`gone`: 2 runs of 2. All three permanent hosts run, none is ready, and `deny` fails. If the permanent host was never down, the same termination costs nothing.

**Cause.** `cli/src/relay.rs`, `Joining::join`, goes on with the last configuration only if the registrar gives no answer. The registrar can't confirm the join without the votes of those who ask.
`crates/core/directory/src/voters.rs`, `choose`, with `publish/survey.rs`, `choose_voters`: a silent permanent relay is no candidate once it has been replaced. So `has_enough_lasting` turns false, the seats go from three to five, and ephemeral relays take three.

**Proposed fix.** A relay that is listed with its key should run whenever its join is not refused. Count listed permanent relays, and not only those that answer, or never give ephemeral ones a majority.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/crashed_voters_can_not_join.py crash`, `autoscaling/crashed_voters_can_not_join.py gone`.
