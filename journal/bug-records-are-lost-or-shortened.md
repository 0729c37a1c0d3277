# A rolling restart loses call records, and a party that joins again shortens one

Status: open

**Found by** a tester.

**How it showed.** One party died, the other hung up, and the relays were restarted in turn. None of 8 calls had a line in any log. After a party had joined again without state, a call of 20 s was recorded as 5 s.

**Cause.** `Records` (`daemon/src/records.rs`) holds a half for up to 90 s, and a drain does not flush it. `Reports::record` takes the later `began` of the two parties.

**Still to try.** This is untried. Log what is waiting before a relay exits. Take the earlier `began`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/records_in_upkeep.py restart` and `upkeep/records_in_upkeep.py rejoin`.
