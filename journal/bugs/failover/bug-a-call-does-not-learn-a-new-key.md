# A call could not move to a relay whose key had changed

Status: mended, but for a credential whose keys have all changed, for which no fix is possible

**How it showed.** In a fleet of two, one relay's key was changed as [the runbook](../../../docs/operate/runbook.md#rotating-keys) says, and then the other relay crashed.
All four library calls were silent until it came back, 10 s later, though the first relay was ready. WebRTC calls moved at once.
In a fleet of five the longest gap was 71 ms, since the credentials named other edges.

**Cause.** A party knew each edge's key only from its credential. Edges told it of a relay's new port, but not of a new key.

**Fix.** An edge remembers for two days which keys it has seen replaced. It tells its callers the new ones at once, and again as they attach (`Rekeyed`).
An edge that has restarted remembers nothing. So a caller also asks its edge about any relay that has not answered a dial in 2.5 s, and is told the key if its own is not the listed one.

A caller can't verify that, so it limits what a stolen edge gains by lying:

- It believes only its present edge, and only about the key of a relay that its credential names. The address stays.
- It keeps any trunk that has connected, and so its standby.
- It repeats what it was told to each later edge (`CheckKey`), which puts it right.
- While no relay answers, it tries by turns that key and the last that worked.

So a lie ends at the first honest edge. Until then, a thief who also has the traffic to another relay's address could answer there.
If it does, the caller keeps that trunk even after it is put right, and the thief's key has become the last that worked.
That gives it nothing new: as the caller's edge it can keep the caller anyway.

**What it cost.** Two new messages, which older callers and relays ignore. Neither is sent unless a key has changed, or a dial has failed.
At an edge that has restarted, a party with an old key has no standby there for about 3 s.
A caller that has lost every relay may spend one more round of dials on the old key.

**What is left.** A party can't join if every key in its credential is old. Those keys are all that it trusts, so whoever answered with another could be anyone.
A relay can't go on answering with its old key, since a key is changed because it is lost or stolen. The app needs a new credential, and the runbook waits for the old ones to expire.

**Tests.** `rekeying.rs` in the relay's stories, and `a_call_moves_to_a_relay_whose_key_has_changed` on real processes.
What is left is `known_issue_a_credential_whose_keys_have_all_changed_is_useless`.
