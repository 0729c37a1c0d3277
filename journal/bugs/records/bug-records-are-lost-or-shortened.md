# A rolling restart loses call records, and a party that joins again shortens one

Status: mended

**Since then.** No half waits anywhere, so a restart neither loses nor repeats one. Test: `a_relay_that_stops_logs_the_legs_that_it_still_has`. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** One party died, the other hung up, and the relays were restarted in turn. None of 8 calls had a line in any log. After a party had joined again without state, a call of 20 s was recorded as 5 s.

**Cause.** `Records` (`daemon/src/records.rs`) holds a half for up to 90 s, and a drain does not flush it. `Reports::record` takes the later `began` of the two parties.

**Fix.** A relay logs the halves that wait before it exits. A record takes the earlier `began`.

That made a keeper log a call again if the other half came after its restart, which a tester saw in one call of eight. So it now writes the halves that it has logged beside its directory, and its next run knows them for ten minutes.
A sibling that got a half in the keeper's absence gives it back, within 10 s of the keeper's return or as it stops itself.

**What is left.** If the keeper stays away for 90 s, or loses its disk, the other half is logged too. Both lines name the call. No test shows this.

**Tests.** `a_relay_that_stops_logs_the_calls_of_which_it_has_half_a_record` (fleet); `a_party_that_joins_again_does_not_shorten_its_call` and `a_keeper_that_stood_in_returns_its_half_to_the_one_that_is_back` (relay). Among [the findings' cases](../../../tests/outside/findings/README.md): `upkeep/records_in_upkeep.py restart` and `rejoin`, and `upkeep/blame_for_a_last_mile.py twice`.
