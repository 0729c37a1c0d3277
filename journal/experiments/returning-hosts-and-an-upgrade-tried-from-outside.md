# Hosts that return, and an upgrade from 0.3.0, tried from outside

A tester read the changes to the operator's tools and the mailbox since 0.3.0, and tried to break them on real processes, on three cores of a very busy machine.
The scripts are in `tests/outside/findings/returning/`. Two debug builds were used: one with the mailbox's changes, and one with signed votes and the settings that a host keeps under a new name. No build with both was run.

## Found

- [A host that missed part of a rotation comes back with the wrong secrets](../bugs/directory/bug-a-returning-host-kept-a-dropped-secret.md). It is a regression.
- [`enrol` bars an address that nobody removed](../bugs/directory/bug-enrol-barred-an-address-that-nobody-removed.md). So is this.
- [After `publish --serial`, `deny --wait` no longer asks a forgotten relay](../bugs/directory/bug-an-overruling-lost-the-forgotten-relays.md).

## Held

| tried | seen |
|---|---|
| From 0.3.0 and back under calls, with TLS, hosts of `relay --join`, and commands of both versions; once with each build | The longest gap was 0.13 s. All 10 denials were confirmed, and the denied users that were tried were refused. The mail of 10 calls came. A removed proxy stayed out |
| `restores/upgrade.py` and `upkeep/upgrade_and_rollback.py`, from 0.3.0 | 824 of 824 and 153 of 153 messages |
| Limits that change under a call, in four mixes of versions | 3 of 3 messages each. With 0.3.0 alone, none |
| A revocation, after a restore and in an emptied cell | No store took the certificate |
| Three permanent hosts that crash in turn, beside six ephemeral ones | At most one ephemeral voter, and each seat went back |
| A host that returns with another address or another line | It served |
| 3,788 requests with extreme values, to the minter, an admin port and `enrol`; logs on a full disk | No service ended |

## The tests that those changes altered

All are as strict as before.

- `autoscaling/join_erases_overruled_denial.py` has another set-up and the same verdict. With 0.3.0 all three disks lose the denial, and now none does.
- `stores_that_do_not_serve_show_in_the_status_and_the_metrics` also asks for the stores' addresses.
- The helpers of the tests in `access.rs`, `voters.rs`, `message.rs` and `shelf.rs` changed, and none of their earlier assertions did. Those of `shelf.rs` now use only exact lifetimes, and `lifetimes.rs` covers those of 0.3.0.

## Leads

- A host that is given a new `metrics.key` before most voters are should go back to the old one when it restarts. It also loses edits of `seeds`.
- If two permanent hosts go down one after the other, ephemeral hosts are most of the voters until they return. The manual allows that.
- The record of departed relays has no limit on its size, and `deny --wait` asks each. Nobody has tried thousands.
- `Poll::may_lack` believes a vote that is not signed.
- The tasks of admin connections are not expendable, so a panic in any handler ends the relay. No panic was provoked, so that exit was not seen from outside.
- With upgraded stores and only proxies of 0.3.0, a revocation should work but not be logged, since only new proxies send names.
