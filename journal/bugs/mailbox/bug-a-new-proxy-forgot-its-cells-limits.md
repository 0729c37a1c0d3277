# A new proxy forgot its cell's limits

Status: mended

**Found by** a tester.

**How it showed.** A tester set `retention_s` to a day, and replaced the proxies by the runbook. Acknowledged mail expired after ten minutes.

**Cause.** Each new proxy was written with the default limits.

**Fix.** The directory [records](../../../docs/operate/directory.md#the-record) each cell's limits. `meshline fleet` takes them from the proxies' folders and from the running proxies too, gives them to each new proxy, and prints them.

**What is left.** A limit that was set only on the hosts is not seen if no proxy of this version answers at its admin URL. The command prints what it has given.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_new_proxy_gets_its_cells_limits_though_the_folders_are_gone` and `a_new_proxy_gets_limits_that_were_set_only_on_a_running_one`.
