# A party that rings beyond its token's expiry does not outlive a change of the fleet secret

Status: open.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`, from [a lead](../../experiments/leads-that-were-not-followed.md).

**How it showed.** A party of the library rang beyond `exp`, as [it may for ten minutes](../../../docs/use/control.md#hanging-up). The fleet secret was replaced by the runbook's steps, and the relays of its site were then restarted in turn.
It was refused as `expired`, and ended, in 2 runs of 2. With the secret kept, it went on ringing.

**Cause.** `attach` in `edge/src/client.rs` gives the proof of joining only to a party that shows none. So that proof keeps the seal of the secret that was in force then, and the next edge can't open it.

**Test.** Expected to fail: `runbook/ringing_after_a_new_secret.py ringing`.
