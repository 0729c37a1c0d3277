# New calls at a site that has lost the other relays are refused for `capacity`

Status: mended

**Found by** a tester.

**How it showed.** In an empty fleet, 8 to 10 calls of 10 were refused, and the other party was told nothing. With that site's relays dead, all were admitted elsewhere.

**Cause.** An edge without a lease answers `Elsewhere`. The caller notes that as `Reason::Capacity` (`caller/src/attachment/mod.rs`), and `judge_rejections` makes it final once every edge at home has said so.

**Fix.** `Elsewhere` is no refusal. The caller goes on to the other sites, and gives up as `unreachable` when none has let it in for 5 s. Meanwhile it asks again, since relays that were paused together soon have their leases back. The same holds for a party that joins again without state.

**Tests.** `a_new_caller_goes_to_another_site_when_its_own_has_no_lease` and `a_call_that_every_site_sends_away_is_refused_as_unreachable` (caller). Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/cut_off_site.py`, `goodbyes/rejoin_without_lease.py` and `goodbyes/ringing_is_refused.py`.
