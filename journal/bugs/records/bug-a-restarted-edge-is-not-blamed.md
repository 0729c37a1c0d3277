# The crash of an edge that comes back is blamed on the last mile

Status: mended

**Found by** a tester.

**How it showed.** All relays of a call were killed, and started a second later. Every record blamed a last mile for the gap.

**Cause.** `inherit_history` (`relay/src/edge/history.rs`) wants `before != cx.view.me && has_failed(before)`. A relay that has restarted never counts as failed, and has not seen its siblings fail.

**Fix.** A relay that is shown its own ticket from before its start knows that it failed. One that is asked about such a ticket says so, in a new signal, `Restarted`.
A first fix had every relay that had just started assume so. A tester saw that blame the overlay for bad last miles after a rolling restart.

**Tests.** `the_gap_of_an_edge_that_comes_back_is_blamed_on_the_overlay` (relay). Among [the findings' cases](../../../tests/outside/findings/README.md): `upkeep/blame_for_a_restarted_edge.py one` and `four`.
