# One wrong floating address keeps a whole site from starting again, even after it is mended

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

`floating.py sibling`, `floating.py mended`

On a running fleet I gave london/1 the router's address as `floating=`. `publish --wait` exited with 0, `relay --check` with 0, and both relays ran on. Only `status` and the logs complained.

- At its next start **london/0, whose own line was right, exited with 2.** So did london/1. A crash, reboot or upgrade then takes a relay out for good.
- I mended `hosts` and published. **The relay that was down still exited, three starts of three,** since it dies before it fetches the new directory. The message does not say to copy `directory.toml` beside its configuration by hand.
- The same exit followed a wide `ip_local_port_range` (`10000 65535`, usual on TURN hosts), `rules.ports = [50000, 60000]`, missing rights, and adding `+2001:db8::101` to a relay that listens at `0.0.0.0`. A running relay bears the first and last of these, and fails at its next start. A relay that can't float could still carry every other call.

**Cause:** `node.floats.apply(&node).await?` in `daemon/src/run.rs:202`. At run time the same problem is only reported, and tried again every 5 s.

**Fix.** The cause was as reported. At its start a relay now treats such a problem as it does later: it logs it, shows it in `status`, carries every other call, and tries again every 5 s. So it also gets the directory that mends it.
`publish --wait` waits up to 8 s for each relay's addresses to be held, prints any problem, and exits with 1. `deny` and `drain` do not.

`relay --check` still says nothing of floating addresses, since they no longer keep a relay from starting.

**Tests.** `tests/stacks/floating_operator` starts a relay with no rights, with its address on a device, and with no router. It had asserted the exit, and now asserts that the relay is ready and names the same cause. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/floating.py sibling`, `by-hand/floating.py mended`.
