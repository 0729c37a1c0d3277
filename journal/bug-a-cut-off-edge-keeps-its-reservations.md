# An edge that was cut off holds the bandwidth of calls that have moved or ended

Status: open

**Found by** a tester.

**How it showed.** After a cut of 35 s, calls that had moved to a sibling were counted twice, and new ones were refused for 17 to 34 s. After one of 4 s in which the calls hung up, an empty fleet refused all calls for 75 s.

**Cause.** In `relay/src/edge/absence.rs`, `ask_after_caller` asks only for an open session, and never for an `Absentee`. `on_missing` answers only for a leg that is there now.

**Still to try.** This is untried. Ask after absentees too, and let `on_found` release them. Answer `Found` from `releases` for a leg that has hung up since.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `time/booked_twice.py`, `relays/capacity_stays_taken.py ended` and `relays/capacity_stays_taken.py moved`.
