# A call is admitted though its way back is known to be too slow

Status: mended

**Found by** a tester.

**How it showed.** The only link took 180 ms from A to B, and 410 ms back. All calls were admitted. With the parties swapped, all were `unreachable`.

**Cause.** A's edge admits for both directions, but `Planner::age_bound`, `any_path` and `journey` (`routing/src/planner/mod.rs`) sum only its own. B's edge takes the reversed route unchecked.

**Fix.** Until a call is admitted, the planner counts the slower direction of each path, for the backup too.

**Tests.** `a_new_call_takes_no_path_whose_way_back_is_too_slow` (routing). Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/slow_way_back.py`.
