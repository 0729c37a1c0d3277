# Nothing names a floating address of another network

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** A floating address of another network (a typing slip).

**Seen.** `publish --wait` and `status` exit with 0. `status` says "no relay is known to hold", the manual says to read the logs, and they never name it.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/floating.py elsewhere`.
