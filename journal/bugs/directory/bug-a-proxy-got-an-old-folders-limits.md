# A proxy got the limits of an old folder, and mail expired early

Status: mended

**Found by** a tester.

**How it showed.** A colleague raised `retention_s` and published that. A proxy that was added again, or joined with `--replace`, got the old value from the operator's folder.

**Cause.** A folder that was there kept its limits, whatever the record said.

**Fix.** `meshline fleet` and a join share one function, which raises a folder's limits to the record's.

**Tests.** `a_proxy_that_is_added_again_gets_the_limits_that_the_fleet_has_now` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/new_proxies.py refit` and `replace`.
