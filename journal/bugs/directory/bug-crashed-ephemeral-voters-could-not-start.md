# One permanent host that is down for 30 s makes ephemeral hosts most of the voters. If they crash, they can't start again, and the fleet admits no calls

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`crashed_voters_can_not_join.py crash`, and `gone`

**Promise.** "Keep permanent hosts at three sites, to vote" (deploy.md). "Once most voters have been down together, those that return wait for all the rest" (directory.md). "Killing, pausing, cutting off or restarting a node may cost time" (the brief).

**Trigger.** In the usual fleet one permanent host is down, as for a reboot. Within 30 s the five voters are two permanent hosts and three ephemeral ones. The autoscaler's hosts then crash together (`crash`), or are terminated without notice (`gone`). The permanent host returns.

**Seen.** `crash`: 2 runs of 2. Every host was started again, with its disk. After 96 s and 30 starts, 0 of 9 relays were ready, and a call was refused. Each start ends with "the fleet has not confirmed the directory that lists this relay". With `enrol` **stopped**, all nine were ready in 6 s.
`gone`: 2 runs of 2. All three permanent hosts run, none is ready, and `deny` fails. If the permanent host was never down, the same termination costs nothing.

**Cause.** `cli/src/relay.rs`, `Joining::join`, goes on with the last configuration only if the registrar gives no answer. The registrar can't confirm the join without the votes of those who ask.
`crates/core/directory/src/voters.rs`, `choose`, with `publish/survey.rs`, `choose_voters`: a silent permanent relay is no candidate once it has been replaced. So `has_enough_lasting` turns false, the seats go from three to five, and ephemeral relays take three.

**The tester proposed:** A relay that is listed with its key should run whenever its join is not refused. Count listed permanent relays, and not only those that answer, or never give ephemeral ones a majority.

**Fix.** A relay whose own published directory lists its key now starts whatever comes of its join, and waits at most 15 s for an answer. That also ends the wait of 300 s at a paused registrar.
And the choice of voters counts the permanent relays that are *listed*. If those are enough, an ephemeral relay only takes the seat of one that is down, and no seats are added.

**Not chosen:** never giving ephemeral relays a majority. With two permanent hosts down, the voters would be one ephemeral, one silent and one permanent. The loss of that ephemeral host then stops the fleet just the same, since most voters have been down together, and so does any other single loss.

**What is left.** If two of three permanent hosts are down, and their stand-ins are then terminated together, the fleet needs `--serial`, as after any loss of most voters.

**Tests.** `a_permanent_relay_that_is_down_gives_ephemeral_ones_only_its_own_seat` (directory), and `voters_that_crash_together_start_again_…` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/crashed_voters_can_not_join.py crash`, `autoscaling/crashed_voters_can_not_join.py gone`.
