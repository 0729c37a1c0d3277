# The key of a joined host that an earlier version removed is listed again

Status: open

**Found by** a tester.

**How it showed.** The record had no removal, and the host's old line listed the key under a new name.

**Cause.** `earlier_removals` (`daemon/src/fleet/mod.rs`) reads a folder's `directory.toml`, which is written only beside a `relay.key`. So it misses every joined host.

**Still to try.** This is untried. Learn removals from joined hosts' folders too, and also after a join has written `hosts.applied`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/joined_hosts.py join-first`.
