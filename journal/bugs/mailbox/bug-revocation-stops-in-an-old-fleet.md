# A fleet that has removed 200,000 relays revokes no more certificates

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** The case writes 200,000 earlier removals into the directory, which then has 10 MB. An autoscaler that replaces a fifth of 8,400 relays each day makes as many in four months.
A proxy was then removed. Two minutes later no store had logged a revocation, no log had an error, and its certificate opened all three stores, in 2 runs of 2. With 1,000 earlier removals it opened none.

**Cause,** by reading. `Notice::of` in `mailbox/src/etcd/access.rs` puts every relay that was ever removed into one value, which outgrows the 1.5 MiB that etcd allows for a request. `announce` tries again each second, and logs nothing.

**Fix.** A notice names only those removed relays that the cell has known as proxies: [the decision](../../decisions/mailbox/who-remembers-a-revocation.md).

**Tests.** `a_notice_does_not_grow_with_removed_relays_that_were_no_proxies`. Expected to fail: `runbook/revocation_in_an_old_fleet.py 200000`.
