# A backup that shares its primary's risk is kept for good

Status: mended

**Found by** a tester.

**How it showed.** Two of a site's three links shared a cable, and the third was cut for 3 s. 90 s later all 12 legs still had both paths in that cable.

**Cause.** In `improve` (`relay/src/edge/failover.rs`), `is_protected` looks only at the backup's cost.

**Fix.** A leg whose backup is not disjoint looks for one that is, every `LOOK_AGAIN`.

**Tests.** `a_backup_that_shares_a_risk_is_replaced_when_a_disjoint_one_is_back`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/backups.py kept`.
