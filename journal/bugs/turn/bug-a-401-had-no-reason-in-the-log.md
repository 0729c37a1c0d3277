# A 401 has no reason in the log

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** A coturn backend on a fleet made with `--turn` alone; or a wrong secret.

**Seen.** A bare 401. Nothing is in the log, `status` or `trace`, and there is no alert; one counter rises. This is the likeliest first mistake. Log the reason, at a limited rate (`core/turn/src/requests.rs`).

**Fix.** The relay logs a credential that is wrong, expired or unsigned, with the client's address and what to do. Each kind is logged once a minute for each of its servers, since any stranger can cause one.
The 401 for an unsigned name says so too. There is still no alert.

**Tests.** `the_reason_for_a_401_is_reported_once_a_minute`. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py unsigned`.
