# A relay that drains its TURN allocations is called ready

Status: mended

**Found by** a tester.

**How it showed.** It failed `/readyz`, but `status` exited with 0, `meshline_ready` was 1, and `meshline_draining` 0.

**Cause.** Only `readiness` (`daemon/src/admin/server.rs`) looks at `is_stopping`.

**Fix.** The status, and so the metrics, count a relay that has been told to stop as draining.

**Tests.** `a_draining_relay_serves_its_allocations_until_they_end` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `upkeep/status_of_a_draining_turn_relay.py turn`.
