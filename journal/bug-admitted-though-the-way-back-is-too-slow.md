# A call is admitted though its way back is known to be too slow

Status: open

**Found by** a tester.

**How it showed.** The only link took 180 ms from A to B, and 410 ms back. All calls were admitted. With the parties swapped, all were `unreachable`.

**Cause.** A's edge admits for both directions, but `Planner::age_bound`, `any_path` and `journey` (`routing/src/planner/mod.rs`) sum only its own. B's edge takes the reversed route unchecked.

**Still to try.** This is untried. Until a trip is admitted, use the slower direction of each path, for the backup too.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/slow_way_back.py`.
