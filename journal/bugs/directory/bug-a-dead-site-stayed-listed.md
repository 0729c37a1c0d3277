# The dead relays of an ephemeral site can stay listed for good

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`dead_site_stays_listed.py terminated` (23 relays)

**Promise.** Such a relay "is taken out after five minutes of silence" (deploy.md).

**Trigger.** All hosts of a site with no permanent relay are terminated without notice, and at each other site the two lowest-numbered relays are no gateways towards it. The case chooses sites' ids for that. By arithmetic it holds for a quarter of such sites beside three sites of 20.

**Seen.** 2 runs of 2. With `--forget-after 10`, both were listed after 70 s. With other ids they were gone in 16 s.

**Cause.** `operator/src/fleet/joining/upkeep.rs`, `forget_the_dead`, always asks the first two relays of each site, and counts a relay as silent only if one of those has a trunk to it.

**The tester proposed:** Ask the gateways of the links to a site from which nobody answers.

**Fix.** A site's relays take turns to be asked, two in each round. That needs no knowledge of who is a gateway, which changes with stand-ins. At sites of 60 it can add a minute or two to `--forget-after`.

**Tests.** `every_relay_is_soon_asked_since_any_may_be_the_only_gateway_to_a_dead_site` (operator). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/dead_site_stays_listed.py terminated`.
