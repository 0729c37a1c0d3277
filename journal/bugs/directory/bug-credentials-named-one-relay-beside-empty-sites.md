# After any change of a capacity, sites with no relay stay first among the neighbours, and credentials name one relay

Status: open.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`empty_neighbours.py library`, and `webrtc`

**Promise.** P1: "media flows again within 1 s after any single relay or link fails, as long as some working path exists."

**Trigger.** The operator changes a link's `mbps` as the runbook says: edit `directory.toml`, and publish. Later an autoscaler takes two nearby sites down to no relay, by SIGTERM. Calls are then minted at a site of one relay, which dies.

**Seen.** 3 runs of 3. In two that counted, 29 and 17 of 100 credentials named only `london/0`, with two other sites up. Those calls were admitted, and were silent for all 10 s that were watched, with the library and with WebRTC. Without the edit none of 100, and gaps under 0.2 s. By reading, a larger site's calls have no other site to go to.

**Cause.** `operator/src/fleet/numbering.rs`, `choose_neighbours`, takes a list for hand-edited if it differs from what would be chosen now. `publish` does not choose anew, so a changed capacity freezes the list for good. `crates/core/wire/src/directory.rs`, `edge_sites`, then takes the first two sites, with or without relays.

**Proposed fix.** Skip sites without relays in `fallback_sites` or `edge_sites`, which also covers lists that really were edited. The example backends copy that rule. Record which lists were edited, and don't infer it.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/empty_neighbours.py library`, `autoscaling/empty_neighbours.py webrtc`.
