# A paused registrar holds up the restart of a host that does not need it

Status: open.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** `enrol` was paused. A listed host of `relay --join` crashed, and was restarted with its disk. After 60 s it was not ready and had logged nothing, in 2 runs of 2. With `enrol` killed instead, it was ready in 3 s.

**Cause.** The kernel accepts the connection, and `agent` in `daemon/src/registrar.rs` waits 300 s for every answer, even for a challenge. `Joining::join` in `cli/src/relay.rs` goes on with the last configuration only after that.
That is as long as `--forget-after` allows a relay to be silent.

**Test.** Expected to fail: `runbook/restart_at_a_paused_registrar.py paused`.
