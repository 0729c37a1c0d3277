# Lines of admission misled `trace` in three ways, and `route` ignored a drain

Status: mended

**Found by** a tester, who attacked [the fix that added those lines](bug-a-call-whose-relays-died-had-no-record.md).

| how it showed | cause | fix |
|---|---|---|
| 0.2.0's `trace --user` found no call at an upgraded relay | it refuses an answer with an unknown kind of line | a client must ask for admissions |
| a call that was admitted again, and whose relays then died, was complete and usable | any stretch of a party answered for all its admissions | only a later one does |
| `trace --user` took 25 s for ten live calls while a relay was dark | it waited for that relay for each call | it asks a silent relay once |
| `route` showed a path to a drained site | no ledger is full there | it refuses such an end, as `plan` does |

**Tests.** `a_call_whose_relays_logged_no_stretch_has_a_record_that_says_unknown`, `a_call_is_not_complete_if_a_party_was_admitted_after_its_last_stretch` and `route_shows_a_path_only_while_a_new_call_is_admitted`. None times the third.
