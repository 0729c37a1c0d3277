# `route` and the dashboard show a dead link as up, if the relay that they ask is cut off

Status: open

**Found by** a tester.

**How it showed.** One relay lost its UDP to all others, and then a link of its site failed. 30 s later `route` and the dashboard still showed that link as up.

**Cause.** Such a relay keeps its last link table. `Console::ask_one` takes the first answer, and `sees_out_of` (`dashboard/src/links.rs`) believes that table. The relay also takes itself for the leader, and exports `meshline_link_up` from it.

**Still to try.** This is untried. Have `/v1/route` and `/v1/links` answer 503 while the relay is isolated, or ask only relays that are ready.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/a_cut_off_relay_answers_for_its_site.py route` and `upkeep/a_cut_off_relay_answers_for_its_site.py dashboard`.
