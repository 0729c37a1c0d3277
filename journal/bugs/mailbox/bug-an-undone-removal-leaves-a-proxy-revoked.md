# `--after-theft` lists a proxy again, and the stores go on refusing it

Status: partly mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** A copy of the publisher's key took one of a cell's two proxies out. The operator ran `publish --serial 1 --after-theft`, which [is to undo](../../../docs/operate/directory.md#denials-and-removals) all that a thief has published.
The proxy was listed and ready again, but could reach no store. When the other proxy crashed, 0 of 3 messages were acknowledged in 30 s, in 3 runs of 3. If the relay that was taken out was no proxy, all 3 were.

Before that crash `status` exited with 0. Under that proxy it said that three stores do not serve, though all did. Nothing named the revocation.

**Cause.** Any published directory [revokes for good](../../decisions/mailbox/revoking-a-proxys-certificate.md) (`Notice::learn` in `mailbox/src/etcd/access.rs`). A proxy can't tell that from a cell that is down, and no command gave a listed relay a certificate with another serial number.

**Mended.** When `--after-theft` or `--readmit` lists a removed proxy again, `publish` says that the stores refuse its certificate. It writes a new one, with a random serial number, into the relay's folder, and says which two files to copy.
The proxy takes them without a restart. Without the cell's authority, `publish` says to add the host as a new relay.

Taking the revocation back was set aside. Notices are not signed, and the thief of a proxy can write them until he is shut out, so he could take back his own.

**Cost.** None to a fleet that undoes no removal.

**What is left.** Until the files are copied the proxy is listed and ready, and reaches no store. `status` shows that under its name, but does not say why, and exits with 0.
If the command is cut off after the fleet has the directory, or the thief has hidden the removal, the next run makes no certificate.

**Tests.** `a_proxy_whose_removal_is_undone_gets_a_certificate_that_the_stores_accept`. Among the findings' cases, `runbook/undone_removal_stays_revoked.py copied` passes. `proxy`, in which nobody copies the files, is still expected to fail.
