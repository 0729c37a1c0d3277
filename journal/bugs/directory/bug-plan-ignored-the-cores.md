# `plan` says that 20,000 calls fit on two cores

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `plan` for 20,000 calls on two relays of **one core** at each site.

**Seen.** "All 20000 calls fit, also after any single failure", exit 0. `sizing.md` allows about 390 callers a core, and 4,096 allocations a relay. A footnote says that CPU time needs `packets_per_s`, which `hosts` can't set. The first line should say "by bandwidth alone", and give callers for each lane.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py plan-cores`.
