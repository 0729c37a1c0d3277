# A stolen edge's false ports cut a caller off from every relay

Status: mended

**How it showed.** In a story, a thief is a caller's edge. It says that all the caller's other relays have a new port, and dies. The caller never found another edge.

**Cause.** An edge tells its callers the new port of a relay that has changed its [lanes](../../../docs/design/lanes.md) (`Resized`). The caller believed that for good, and forgot the port in its credential.

**Fix.** Ports are treated like [keys](../failover/bug-a-call-does-not-learn-a-new-key.md). The caller keeps the port that last worked, and tries both by turns while no relay answers.
It repeats what it was told to each later edge (`CheckPort`), which puts it right.

It does not ask about the ports in its credential, since those may be a forwarder's.

**What it cost.** One new message, which older relays ignore. It is sent only after a `Resized`.
The lie still takes the caller's standby, so leaving the thief can take seconds. [A listed relay can deny service](bug-a-stolen-relay-denies-service.md) anyway.

**Test.** `the_ports_that_a_stolen_edge_tells_are_put_right_by_the_next_edge`, in `crates/core/relay/tests/stories/rekeying.rs`.
