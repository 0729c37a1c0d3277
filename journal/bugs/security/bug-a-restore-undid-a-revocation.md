# A removed proxy's certificate works again after a restore, or when the cell is founded again

Status: mended.

**Found by** a tester of call control and the mailbox, in 0.3.0. [The report](../../experiments/packed-mail-tried-from-outside.md) has the method.

**Promise.** "Removing the proxy revokes that for good" (`docs/operate/mailbox.md`). "A removed proxy loses its access" (CHANGELOG).

**Trigger.** A proxy is replaced, and all three stores log its revocation and refuse it. Then either (`emptied`) all three disks are lost, and the operator accepts that as the manual says,
or (`restored`) the cell is restored by the runbook from a backup that is older than that proxy. `meshline renew` follows. The directory still records the removal.

**Seen.** 50 s later **all three stores answer a read with the removed certificate**, which `meshline fleet` of 0.3.0 had made (`revoked.py`: `emptied` 2 of 2 runs, `restored` 1 of 1). If the stores restart with their own disks, none does.
The renewed cell acknowledges mail again, which the holder of that certificate can delete. 0.2.1 revokes nothing.

**Cause.** `etcd/access.rs`, `Notice::of` and `learn`. A store revokes a serial only if it has a `holders` pair for the removed relay. A notice has pairs only for the *present* proxies, so that of a removed one lives only on the stores' disks.

**Proposed fix.** A certificate of `meshline fleet` has the serial `Tenant::serial()`, so revoke that for each removed relay, with no pair (or have the directory record which removed relays were proxies, to spare restarts).
For other certificates, let the proxies read the stores' notices and repeat the revoked serials in their own. Until then the runbook's restore should say so.

**Fix.** Each proxy reads the cell's notices before it writes its own, keeps who has which certificate in a file beside its mark, and repeats that (`etcd/access.rs`). So one proxy's disk is enough to have a restored or emptied cell revoke again, within 30 s of its start. [The decision](../../decisions/mailbox/who-remembers-a-revocation.md) has the other options.

A notice now names only those removed relays that were proxies. That also mends the tester's lead that revocation stopped at 200,000 removals.

**What is left.** If the disks of all stores and all proxies are lost, so is that memory. The manual says to make a new cell then. A removal from before the upgrade is remembered only once the cell's stores have been read, so upgrade before a restore.

**Tests.** `a_proxy_that_came_after_a_removal_has_an_emptied_cell_revoke_it_again`, `a_notice_does_not_grow_with_removed_relays_that_were_no_proxies`, and the end of `the_stores_shut_out_a_removed_proxy_whether_or_not_it_ever_reached_them`. Among [the findings' cases](../../../tests/outside/findings/README.md): `mail/revoked.py emptied`, `mail/revoked.py restored`.
