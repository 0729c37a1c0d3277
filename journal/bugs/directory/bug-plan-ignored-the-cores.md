# `plan` says that 20,000 calls fit on two cores

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `plan` for 20,000 calls on two relays of **one core** at each site.

**Seen.** "All 20000 calls fit, also after any single failure", exit 0. `sizing.md` allows about 390 callers a core, and 4,096 allocations a relay. A footnote says that CPU time needs `packets_per_s`, which `hosts` can't set. The first line should say "by bandwidth alone", and give callers for each lane.

**Cause.** The plan runs the ledgers, which know only bandwidth unless `packets_per_s` is set.

**Fix.** `plan` compares each site's lanes with the cores that its callers need, by the manual's figures for WebRTC (`plan/src/cores.rs`). If they are too few it says so first, and exits with 1. The JSON has `short_of_cores`.
A site whose relays all have `packets_per_s` is planned by that, as before.

**Cost.** Callers on the library are up to a third cheaper, so a plan for them may be refused too soon. Transit is not counted.

**Tests.** `calls_do_not_fit_on_too_few_cores` (plan). Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py plan-cores`.
