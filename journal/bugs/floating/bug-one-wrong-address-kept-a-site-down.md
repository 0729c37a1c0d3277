# One wrong floating address keeps a whole site from starting again, even after it is mended

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

`floating.py sibling`, `floating.py mended`

On a running fleet I gave london/1 the router's address as `floating=`. `publish --wait` exited with 0, `relay --check` with 0, and both relays ran on. Only `status` and the logs complained.

- At its next start **london/0, whose own line was right, exited with 2.** So did london/1. A crash, reboot or upgrade then takes a relay out for good.
- I mended `hosts` and published. **The relay that was down still exited, three starts of three,** since it dies before it fetches the new directory. The message does not say to copy `directory.toml` beside its configuration by hand.
- The same exit followed a wide `ip_local_port_range` (`10000 65535`, usual on TURN hosts), `rules.ports = [50000, 60000]`, missing rights, and adding `+2001:db8::101` to a relay that listens at `0.0.0.0`. A running relay bears the first and last of these, and fails at its next start. A relay that can't float could still carry every other call.

**Cause:** `node.floats.apply(&node).await?` in `daemon/src/run.rs:202`. At run time the same problem is only reported, and tried again every 5 s.
**Fix:** a trial patch, one line, which leaves the start to that same loop. Patched (a debug build), both cases pass, and a takeover after a restart had a gap of 0.09 s. I did not run the project's tests; `tests/stacks/floating_operator` may expect the exit.
Then delete "A relay that can't serve its addresses does not start" from the manual, and let `publish --wait` report the problem, as it does for a directory that "does not fit".

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/floating.py sibling`, `by-hand/floating.py mended`.
