# The key of a joined host that an earlier version removed is listed again

Status: mended

**Found by** a tester.

**How it showed.** The record had no removal, and the host's old line listed the key under a new name.

**Cause.** `earlier_removals` (`daemon/src/fleet/mod.rs`) reads a folder's `directory.toml`, which is written only beside a `relay.key`. So it misses every joined host.

**Fix.** That key can't be learnt, since the earlier version left no trace of it. Instead, [no line brings a key that is not listed](../security/bug-a-stolen-key-came-back-around-an-upgrade.md).

**Tests.** `no_line_brings_a_key_that_is_not_listed` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/joined_hosts.py join-first`.
