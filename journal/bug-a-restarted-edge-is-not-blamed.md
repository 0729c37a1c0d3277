# The crash of an edge that comes back is blamed on the last mile

Status: open

**Found by** a tester.

**How it showed.** All relays of a call were killed, and started a second later. Every record blamed a last mile for the gap.

**Cause.** `inherit_history` (`relay/src/edge/history.rs`) wants `before != cx.view.me && has_failed(before)`. A relay that has restarted never counts as failed, and has not seen its siblings fail.

**Still to try.** This is untried. Take a ticket that is older than this relay's start, from itself or a sibling that has restarted, to mean that the edge failed.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/blame_for_a_restarted_edge.py one` and `upkeep/blame_for_a_restarted_edge.py four`.
