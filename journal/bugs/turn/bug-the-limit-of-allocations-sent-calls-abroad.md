# The 6 s silences are the limit of 4,096 allocations

Status: mended.

**Found by** a tester of failures at peak load, in 0.3.0. [The report](../../experiments/failures-at-peak-load-traced.md) has the method.

Every party holds two allocations at each of two servers, and a refused one holds them for 8 s. London's `turn_allocations` stops at 4,096 at about the 1,366th call offered, and in two runs call 1366 was the first that was silenced.
From then on London answers Allocate with 508. The client has only its second server, so **its call is admitted at another site, with a last mile across the link.** No relay can repair that when the link is cut, and ICE restarts after 5 s.
So it is not ICE's head start, as the journal guesses. It came in half the runs because only those offered so many calls.

One lane has time for the callers of about 4,000 allocations, so a relay of several lanes meets this limit long before its CPU's. Patch 2 makes it 12,288.

- **The lab writes `allocations = 4096` into `relay.toml`,** and a file that has that line keeps the old limit: two of three patched runs then had the silences. Check `meshline fleet`'s files too.
- Better still, delete the setting, derive it from `ports`, and alert on `turn_refused_total`.
- Say in the limits that a TURN party whose server is at another site loses 6 s when that link is cut. A site of two relays has both servers at home.

**Fix.** By default only ports and descriptors limit allocations. A larger number would have been met by a larger relay. `fleet` and the lab no longer write the key.
Every file that an earlier release wrote has `allocations = 4096`, and nothing tells that from an operator's choice. So that one value counts as absent.

**Cost.** An operator who wants that limit writes 4095. When most ports are in use, a freed one rests for 10 s and not for two minutes.

**Tests.** `by_default_only_its_ports_limit_a_servers_allocations`, and `the_limit_on_allocations_that_earlier_releases_wrote_is_no_limit_and_is_not_written` in `config`. Among [the findings' cases](../../../tests/outside/findings/README.md): `peak/at_peak.py second_site`.
