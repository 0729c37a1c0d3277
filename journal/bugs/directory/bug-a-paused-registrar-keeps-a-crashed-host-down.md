# A paused registrar holds up the restart of a host that does not need it

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** `enrol` was paused. A listed host of `relay --join` crashed, and was restarted with its disk. After 60 s it was not ready and had logged nothing, in 2 runs of 2. With `enrol` killed instead, it was ready in 3 s.

**Cause.** The kernel accepts the connection, and `agent` in `daemon/src/registrar.rs` waits 300 s for every answer, even for a challenge. `Joining::join` in `cli/src/relay.rs` goes on with the last configuration only after that.
That is as long as `--forget-after` allows a relay to be silent.

**Fix.** That for [crashed voters](../directory/bug-crashed-ephemeral-voters-could-not-start.md): a host whose published directory lists its key starts whatever comes of its join, and waits at most 15 s for an answer.

**Tests.** `a_listed_relay_starts_though_the_registrar_refuses_it_or_is_paused` (fleet). Among the findings' cases: `runbook/restart_at_a_paused_registrar.py paused`.
