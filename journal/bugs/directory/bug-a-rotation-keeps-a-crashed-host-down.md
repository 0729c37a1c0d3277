# A host of `relay --join` can't restart while a secret is being replaced

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** The operator made a new `fleet/admin.key` or `fleet/metrics.key`, which is how [the runbook](../../../docs/operate/runbook.md#rotating-keys) begins. A listed ephemeral host then crashed, and was restarted with its disk.
After 30 s and 17 to 30 starts it was not ready, in 3 runs of 3. Each start ended with "is not the secret that the fleet has". With `enrol` stopped, it was ready at its first start (2 of 2).

**Cause.** `settings` in `operator/src/fleet/joining/batch.rs` checks the folder's secrets for every applicant, even one that is listed with its key and has all that it needs. `Joining::join` in `cli/src/relay.rs` goes on with the last configuration only if there is no answer.
By reading, any other mistake in the operator's folder that refuses a join does the same, such as a missing secret or a typo in `# fleet.options`.

**Fix.** That for [crashed voters](../directory/bug-crashed-ephemeral-voters-could-not-start.md): a host whose published directory lists its key starts whatever comes of its join, and waits at most 15 s for an answer.

**Tests.** `a_listed_relay_starts_though_the_registrar_refuses_it_or_is_paused` (fleet). Among the findings' cases: `runbook/restart_in_a_rotation.py admin`, and `metrics`.
