# A call can't move to a relay whose key has changed

Status: open.

**How it shows.** In a fleet of two, one relay's key is changed as [the runbook](../docs/runbook.md#rotating-keys) says, and then the other relay crashes.
All four library calls were silent until it came back, 10 s later, though the first relay was ready. WebRTC calls moved at once.
In a fleet of five the longest gap was 71 ms, since the credentials named other edges.

**Cause.** A party knows each edge's key only from its credential. Edges tell it of a relay's new port, but not of a new key.

**What was tried.** Nothing yet. An edge could tell its callers the keys too.

**Test.** `known_issue_a_call_can_not_move_to_a_relay_whose_key_has_changed`, in `cli/tests/fleet/changes.rs`. Without the change of key, the same call moves.
