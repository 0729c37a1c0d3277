# An edge that was cut off holds the bandwidth of calls that have moved or ended

Status: mended

**Found by** a tester.

**How it showed.** After a cut of 35 s, calls that had moved to a sibling were counted twice, and new ones were refused for 17 to 34 s. After one of 4 s in which the calls hung up, an empty fleet refused all calls for 75 s.

**Cause.** In `relay/src/edge/absence.rs`, `ask_after_caller` asks only for an open session, and never for an `Absentee`. `on_missing` answers only for a leg that is there now.

**Fix.** An edge asks after its absentees too, and releases one that is found. A relay also answers `Found` for a leg that has hung up at another edge of its site.

**Tests.** `an_edge_that_was_cut_off_releases_the_calls_that_moved_or_ended_meanwhile`. Among [the findings' cases](../../../tests/outside/findings/README.md): `time/booked_twice.py`, `relays/capacity_stays_taken.py ended` and `relays/capacity_stays_taken.py moved`.
