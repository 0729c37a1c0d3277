# Nothing names the store that is out

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `MeshlineStoreOut` fired; the runbook says "Start that store".

**Seen.** Nothing says which. The alert, `status` and its JSON give only a count ("do not serve: 1", which reads like a store's number), and the proxies log nothing.

**Fix.** A relay's report has the addresses of the stores that do not serve it. `meshline status`, its JSON and the dashboard show them.

**Tests.** `stores_that_do_not_serve_show_in_the_status_and_the_metrics`. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py which-store`.
