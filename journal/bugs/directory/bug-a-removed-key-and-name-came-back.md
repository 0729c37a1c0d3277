# A removed relay's key, and its name, came back

Status: mended

**Found by** a tester.

**How it showed.** A tester followed the runbook for a stolen host, and its plain `join` listed the stolen key under a new name. When a removed relay's folder had been moved, the next host got its name, and the thief's admin token opened that.

**Cause.** Only the folders showed which names had been used, and nothing showed which keys.

**Fix.** Each publication [records](../../../docs/operate/directory.md#the-record) the names and keys that it takes out, and carries the earlier ones over. `join` and `meshline fleet` refuse those keys, and skip those names.

**What is left.** What an earlier version removed was never recorded. Its names are known only by their folders. Its keys [stay out without a record](../security/bug-a-stolen-key-came-back-around-an-upgrade.md).

**Tests.** In `cli/tests/fleet/amending.rs`: `an_old_list_of_hosts_undoes_nothing_and_a_removed_key_and_name_stay_out`.
