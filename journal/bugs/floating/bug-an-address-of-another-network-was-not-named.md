# Nothing names a floating address of another network

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** A floating address of another network (a typing slip).

**Seen.** `publish --wait` and `status` exit with 0. `status` says "no relay is known to hold", the manual says to read the logs, and they never name it.

**Cause.** Nothing reported a claim that has no effect.

**Fix.** A relay that has repeated its claim for a second, while a router still sends the address elsewhere, says "can't float, since the routers do not send it here". `status` and `publish --wait` then exit with 1.
That goes by what the probes show, and not by the device's prefix, since a router may have a route for the address. So it also names a hook that does nothing.
Each such trouble is logged once it has lasted for a second, and again when it is over.

**Tests.** `tests/stacks/floating_operator`. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/floating.py elsewhere`.
