# A removed proxy's certificate works again after a restore, or when the cell is founded again

Status: open.

**Found by** a tester of call control and the mailbox, in 0.3.0. [The report](../../experiments/packed-mail-tried-from-outside.md) has the method.

**Promise.** "Removing the proxy revokes that for good" (`docs/operate/mailbox.md`). "A removed proxy loses its access" (CHANGELOG).

**Trigger.** A proxy is replaced, and all three stores log its revocation and refuse it. Then either (`emptied`) all three disks are lost, and the operator accepts that as the manual says,
or (`restored`) the cell is restored by the runbook from a backup that is older than that proxy. `meshline renew` follows. The directory still records the removal.

**Seen.** 50 s later **all three stores answer a read with the removed certificate**, which `meshline fleet` of 0.3.0 had made (`revoked.py`: `emptied` 2 of 2 runs, `restored` 1 of 1). If the stores restart with their own disks, none does.
The renewed cell acknowledges mail again, which the holder of that certificate can delete. 0.2.1 revokes nothing.

**Cause.** `etcd/access.rs`, `Notice::of` and `learn`. A store revokes a serial only if it has a `holders` pair for the removed relay. A notice has pairs only for the *present* proxies, so that of a removed one lives only on the stores' disks.

**Proposed fix.** A certificate of `meshline fleet` has the serial `Tenant::serial()`, so revoke that for each removed relay, with no pair (or have the directory record which removed relays were proxies, to spare restarts).
For other certificates, let the proxies read the stores' notices and repeat the revoked serials in their own. Until then the runbook's restore should say so.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `mail/revoked.py emptied`, `mail/revoked.py restored`.
