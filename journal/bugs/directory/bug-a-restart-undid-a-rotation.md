# A restart of `relay --join` undoes a rotation of the fleet secret, and `status` shows nothing

Status: open.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`restart_undoes_rotation.py restart`

**Promise.** P1, and "Rotating keys" (runbook). It says "Let no host join meanwhile", but not that a restart after a crash is a join, or that `enrol` must be stopped for the hour of step 3.

**Trigger.** During step 3 a host of `relay --join` crashes and is restarted. Later its sibling dies.

**Seen.** 3 runs of 3. Its `fleet_secret_files` went back to `["fleet.key"]`. `status` exited with 0, with no remark. The library's calls that failed over had gaps of 1.04 to 1.13 s, against under 0.1 s without the restart. The case's verdict is close to its limit of 1 s.

**Cause.** `operator/src/fleet/joining/registrar.rs`, `furnish`, writes an ephemeral host's configuration afresh at each start, with the one secret in `fleet/`. `daemon/src/admin/fingerprints.rs`, `unshared`, reports a secret that few relays have, and not one that a relay lacks.

**Proposed fix.** Keep a returning host's configuration and secrets, or hand out all that the voters have. Report missing secrets. By reading, `turn.secret` and any `[policy]` are lost in the same way.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/restart_undoes_rotation.py restart`.
