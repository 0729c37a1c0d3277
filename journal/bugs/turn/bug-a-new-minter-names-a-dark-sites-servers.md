# A minting service that starts while a site is dark names only that site's TURN servers

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** A site of two relays went dark, so that nothing there answered. The service was then started. All 10 clients near that site were given its two relays and no other, so none could allocate, in 2 runs of 2. Two other sites were up.
A service that had been started earlier named only those sites. [The manual](../../../docs/use/backend.md) says that it names relays that are ready.

**Cause.** `down_at_site` in `minter/src/health.rs` takes a site that was never heard for [one behind a firewall](../failover/bug-a-new-minter-trusted-silent-hosts.md). A call's credential also names neighbours, but `servers_for` in `turn/src/server_list.rs` takes both servers from the home site.

**Fix.** If both servers would be at sites that have only ever been silent, the second is one that is known to be ready.

**Cost.** Where a firewall hides a site's admin ports, its clients' second server is at another site.

**Tests.** `a_party_at_a_site_that_has_never_answered_gets_one_turn_server_elsewhere` (minter). Among the findings' cases: `runbook/minter_names_a_dark_site.py turn`.
