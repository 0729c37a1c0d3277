# A call could not move to a relay whose key had changed

Status: partly mended.

**How it showed.** In a fleet of two, one relay's key was changed as [the runbook](../docs/runbook.md#rotating-keys) says, and then the other relay crashed.
All four library calls were silent until it came back, 10 s later, though the first relay was ready. WebRTC calls moved at once.
In a fleet of five the longest gap was 71 ms, since the credentials named other edges.

**Cause.** A party knew each edge's key only from its credential. Edges told it of a relay's new port, but not of a new key.

**Fix.** An edge remembers for two days which keys it has seen replaced. It tells its callers the new ones at once, and again as they attach (`Rekeyed`).

A caller can't verify that, so it limits what a stolen edge gains by lying:

- It believes only its present edge, and only about the key of a relay that its credential names. The address stays.
- It keeps any trunk that has connected, and so its standby.
- It repeats what it was told to each later edge (`CheckKey`), which puts it right.
- While no relay answers, it tries by turns that key and the last that worked.

So a lie ends at the first honest edge. Until then, a thief who also has the traffic to another relay's address could answer there.
If it does, the caller keeps that trunk even after it is put right, and the thief's key has become the last that worked.
That gives it nothing new: as the caller's edge it can keep the caller anyway.

**What it cost.** Two new messages, which older callers and relays ignore. Neither is sent unless a key has changed.
A caller that has lost every relay may spend one more round of dials on the old key.

**What is left.** An edge that has restarted since the change does not know that the key is new. A party that joins there, or resumes, with a credential from before the change
is not told. Nor can a party join if every key in its credential is old. The runbook therefore waits for credentials to expire.
Listing recent changes in the directory would mend the first; that was not tried.

**Tests.** `rekeying.rs` in the relay's stories, and `a_call_moves_to_a_relay_whose_key_has_changed` on real processes.
What is left is `known_issue_an_edge_that_has_restarted_does_not_know_which_keys_are_new`.
