# A restart of `relay --join` undoes a rotation of the fleet secret, and `status` shows nothing

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`restart_undoes_rotation.py restart`

**Promise.** P1, and "Rotating keys" (runbook). It says "Let no host join meanwhile", but not that a restart after a crash is a join, or that `enrol` must be stopped for the hour of step 3.

**Trigger.** During step 3 a host of `relay --join` crashes and is restarted. Later its sibling dies.

**Seen.** 3 runs of 3. Its `fleet_secret_files` went back to `["fleet.key"]`. `status` exited with 0, with no remark. The library's calls that failed over had gaps of 1.04 to 1.13 s, against under 0.1 s without the restart. The case's verdict is close to its limit of 1 s.

**Cause.** `operator/src/fleet/joining/registrar.rs`, `furnish`, writes an ephemeral host's configuration afresh at each start, with the one secret in `fleet/`. `daemon/src/admin/fingerprints.rs`, `unshared`, reports a secret that few relays have, and not one that a relay lacks.

**The tester proposed:** Keep a returning host's configuration and secrets, or hand out all that the voters have. Report missing secrets. By reading, `turn.secret` and any `[policy]` are lost in the same way.

**Fix.** An ephemeral host keeps its own configuration (`joining/rejoin.rs`). It takes from the registrar only the publishers, the seeds, its tokens, and any table that it lacks.
It keeps those of its fleet secrets and TURN secrets that the voters have. At first it kept them all if the voters had any, [which was wrong](bug-a-returning-host-kept-a-dropped-secret.md).
The first version of this missed a host that is stopped by SIGTERM: it leaves, makes a new key, and deleted its configuration with the old one. That file is now kept as `relay.toml.former` until the next join.
`status` now names a relay that lacks a secret which most have.

**What is left.** A *new* host gets only the secret in `fleet/`, so the runbook still says to let none join during a rotation.

**Tests.** `a_host_that_joins_again_keeps_its_settings_and_just_those_secrets_…` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/restart_undoes_rotation.py restart`.
