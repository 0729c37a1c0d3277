# A rolling restart loses call records, and a party that joins again shortens one

Status: partly mended

**Found by** a tester.

**How it showed.** One party died, the other hung up, and the relays were restarted in turn. None of 8 calls had a line in any log. After a party had joined again without state, a call of 20 s was recorded as 5 s.

**Cause.** `Records` (`daemon/src/records.rs`) holds a half for up to 90 s, and a drain does not flush it. `Reports::record` takes the later `began` of the two parties.

**Fix.** A relay logs the halves that wait before it exits. A record takes the earlier `began`.

**What is left.** If the other half comes after that restart, a keeper that has nothing logs the call again. A tester saw that in one call of eight. Both lines name the call. Keeping counted calls on disk is untried.

**Tests.** Expected to fail: `upkeep/blame_for_a_last_mile.py twice`. `a_relay_that_stops_logs_the_calls_of_which_it_has_half_a_record` (fleet); `a_party_that_joins_again_does_not_shorten_its_call` (relay). Among [the findings' cases](../tests/outside/findings/README.md): `upkeep/records_in_upkeep.py restart` and `rejoin`.
