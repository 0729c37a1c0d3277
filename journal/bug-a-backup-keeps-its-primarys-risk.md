# A backup that shares its primary's risk is kept for good

Status: open

**Found by** a tester.

**How it showed.** Two of a site's three links shared a cable, and the third was cut for 3 s. 90 s later all 12 legs still had both paths in that cable.

**Cause.** In `improve` (`relay/src/edge/failover.rs`), `is_protected` looks only at the backup's cost.

**Still to try.** This is untried. Also require `planner.are_disjoint`, and otherwise look again every `LOOK_AGAIN`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/backups.py kept`.
