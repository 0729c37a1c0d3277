# A party that rings beyond its token's expiry did not outlive a change of the fleet secret

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`, from [a lead](../../experiments/leads-that-were-not-followed.md).

**How it showed.** A party of the library rang beyond `exp`, as [it may for ten minutes](../../../docs/use/control.md#hanging-up). The fleet secret was replaced by the runbook's steps, and the relays of its site were then restarted in turn.
It was refused as `expired`, and ended, in 2 runs of 2. With the secret kept, it went on ringing.

**Cause.** `attach` in `edge/src/client.rs` gave the proof of joining only to a party that showed none. So that proof kept the seal of the secret that was in force then, and the next edge could not open it.

**Fix.** A ringing party attaches every 8 s. If it shows a good proof that the first secret did not seal, it gets a new one, well within the runbook's minute. That costs one more HMAC for each such attach.

**Tests.** `a_party_that_rings_beyond_its_expiry_outlives_its_fleet_secret_and_a_restart_of_every_relay`, and the tester's case `runbook/ringing_after_a_new_secret.py ringing`.
