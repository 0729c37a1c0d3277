# A relay that drains its TURN allocations is called ready

Status: open

**Found by** a tester.

**How it showed.** It failed `/readyz`, but `status` exited with 0, `meshline_ready` was 1, and `meshline_draining` 0.

**Cause.** Only `readiness` (`daemon/src/admin/server.rs`) looks at `is_stopping`.

**Still to try.** This is untried. Make the status and the metrics from the same test.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/status_of_a_draining_turn_relay.py turn`.
