# If the router drops or polices the probes, every call at the site's floating addresses goes silent

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

`probes.py filtered`, `probes.py policed`

Both relays ran, and clients could reach them. I disturbed only UDP 3479 through the router, for 6 s or more.

| at the router | longest silence at a floating address | at the relay's own address |
|---|---|---|
| all dropped | the whole time, at both addresses, in 5 runs of 5 | under 0.2 s |
| limited to 200 a second | 3.2 s to the whole time in 4 runs of 5; 0.5 s in the other | under 0.2 s |
| limited to 500 a second | 6.3 s, in one run | 0.24 s |
| half lost at random | 0.3, 0.3 and 1.4 s | 0.05, 0.1 and 0.25 s |

Calls came back when it ended. This follows from the lease, and may be the right price for "at most once". But the manual says only that addresses then "do not move". It also says that a router may turn the probes round in software, which is where routers police.
With all probes dropped **neither relay logged a line about it,** and `status` said `ready`, and both `holds 192.0.2.101` and `no relay is known to hold 192.0.2.101`. It did name the router.

**Fix.** A holder whose probes are lost asks its siblings directly for a promise not to take the lease, and a promise from all of them counts as a probe. The records go the same way meanwhile.
[The decision](../../decisions/clients/a-lease-by-promises.md) has the rules, and what they assume. A router that has been silent for a second is now logged.

**What is left.** No address can move while the routers drop the probes, so a relay that dies then takes its calls with it. Siblings that reach each other only through that router get no promise. Nor does a holder with a dead sibling, or with one of 0.3.0.

**Tests.** `clients_are_served_and_answered_while_the_router_drops_or_polices_the_probes` in `core/floating/tests/histories/stories.rs`, which fails without the promises, and `tests/stacks/floating_operator`. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/probes.py filtered`, `by-hand/probes.py policed`.
