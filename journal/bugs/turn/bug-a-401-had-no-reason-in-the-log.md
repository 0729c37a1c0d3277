# A 401 has no reason in the log

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** A coturn backend on a fleet made with `--turn` alone; or a wrong secret.

**Seen.** A bare 401. Nothing is in the log, `status` or `trace`, and there is no alert; one counter rises. This is the likeliest first mistake. Log the reason, at a limited rate (`core/turn/src/requests.rs`).

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py unsigned`.
