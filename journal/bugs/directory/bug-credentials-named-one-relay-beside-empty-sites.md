# After any change of a capacity, sites with no relay stay first among the neighbours, and credentials name one relay

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`empty_neighbours.py library`, and `webrtc`

**Promise.** P1: "media flows again within 1 s after any single relay or link fails, as long as some working path exists."

**Trigger.** The operator changes a link's `mbps` as the runbook says: edit `directory.toml`, and publish. Later an autoscaler takes two nearby sites down to no relay, by SIGTERM. Calls are then minted at a site of one relay, which dies.

**Seen.** 3 runs of 3. In two that counted, 29 and 17 of 100 credentials named only `london/0`, with two other sites up. Those calls were admitted, and were silent for all 10 s that were watched, with the library and with WebRTC. Without the edit none of 100, and gaps under 0.2 s. By reading, a larger site's calls have no other site to go to.

**Cause.** `operator/src/fleet/numbering.rs`, `choose_neighbours`, takes a list for hand-edited if it differs from what would be chosen now. `publish` does not choose anew, so a changed capacity freezes the list for good. `crates/core/wire/src/directory.rs`, `edge_sites`, then takes the first two sites, with or without relays.

**The tester proposed:** Skip sites without relays in `fallback_sites` or `edge_sites`, which also covers lists that really were edited. The example backends copy that rule. Record which lists were edited, and don't infer it.

**Fix.** `fallback_sites` skips sites with no relay, and so do both example backends. It does so after it has turned the list by the call, so the new sites include all that an older backend names.
A list that counts as edited also gains other sites, at its end, when fewer than two of its own have relays left.

**What is left.** Whether a list was edited is still inferred. After a change of a capacity a list may keep an order that is no longer the best.

**Tests.** `a_credential_names_no_neighbour_that_has_no_relay_left` (wire), `an_edited_list_gains_other_sites_…` (operator), `python_mints_a_call` and `javascript_mints_a_call` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/empty_neighbours.py library`, `autoscaling/empty_neighbours.py webrtc`.
