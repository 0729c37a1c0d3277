# `--after-theft` lists a proxy again, and the stores go on refusing it

Status: open.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** A copy of the publisher's key took one of a cell's two proxies out. The operator ran `publish --serial 1 --after-theft`, which [is to undo](../../../docs/operate/directory.md#denials-and-removals) all that a thief has published.
The proxy was listed and ready again, but could reach no store. When the other proxy crashed, 0 of 3 messages were acknowledged in 30 s, in 3 runs of 3. If the relay that was taken out was no proxy, all 3 were.

Before that crash `status` exited with 0. Under that proxy it said that three stores do not serve, though all did. Nothing named the revocation.

**Cause.** Any published directory [revokes for good](../../decisions/mailbox/revoking-a-proxys-certificate.md) (`Notice::learn` in `mailbox/src/etcd/access.rs`). A proxy can't tell that from a cell that is down, and no command gives a listed relay a certificate with another serial number.

**Test.** Expected to fail: `runbook/undone_removal_stays_revoked.py proxy`.
