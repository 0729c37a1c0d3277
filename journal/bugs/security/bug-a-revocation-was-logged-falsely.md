# The stores log that a stolen proxy's certificate is revoked, and it still opens them

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`revocation_is_logged_falsely.py upgrade` (needs `$V_6A4C57E6`)

**Promise.** "If it was a proxy, see that all three stores log `a removed proxy's certificate is revoked` within two minutes, and that `meshline status` shows no trouble. If not, firewall the stores against it" (runbook, "A stolen relay"). That such a certificate can't be revoked is a known limit, and this check is what is to reveal it: "The stores then log no revocation" (`revoking-a-proxys-certificate.md`).

**Trigger.** A fleet of 0.2.1 is upgraded but for one proxy, which is removed.

**Seen.** 2 runs of 2. All three stores logged that line, `status` exited with 0, and the certificate got an answer from etcd's client port at all three. With that proxy upgraded too, at none.

**Cause.** `mailbox/src/etcd/access.rs`, `Notice::of`, lists `tenant.serial()` for every proxy, whether or not any certificate has that serial. The stores revoke that number, and `store/gate/inside.rs`, `drop_connections_in_turn`, logs on any change of the set. The line names no proxy either, so one true revocation looks like that of all that were removed together.

**Proposed fix.** Log, for each removed proxy by name, whether it had ever shown its certificate or is known to have a derived serial. Warn otherwise, also in `status`.

**Fix.** A notice keeps apart the certificates that a proxy was *seen* with, and those that are only derived from its name. A store logs one line for each removed proxy, by name, once its etcd has started with the list.
It says that the certificate is revoked only if that proxy was seen with one, and all such are on the list. Otherwise it warns that the proxy may still have access. That also covers a certificate that proxies share.

`meshline status` says nothing of this. A proxy that died before it ever reached its cell would be a trouble there for good, and the runbook's check is the log.

**Tests.** `a_proxy_is_not_called_shut_out_if_it_never_showed_its_certificate_or_shares_it`. Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/revocation_is_logged_falsely.py upgrade`.
