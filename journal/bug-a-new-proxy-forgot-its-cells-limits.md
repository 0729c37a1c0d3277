# A new proxy forgot its cell's limits

Status: mended, for limits that are in the record or in a proxy's folder

**How it showed.** A tester set `retention_s` to a day, and replaced the proxies by the runbook. Acknowledged mail expired after ten minutes.

**Cause.** Each new proxy was written with the default limits.

**Fix.** The directory [records](../docs/directory.md#the-record) each cell's limits. `meshline fleet` takes them from the proxies' folders too, gives them to each new proxy, and prints them.

**What is left.** A limit that was set only on the proxies' own hosts is not seen. Nothing compares running proxies.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_new_proxy_gets_its_cells_limits_though_the_folders_are_gone`.
