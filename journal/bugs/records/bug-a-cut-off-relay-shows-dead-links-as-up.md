# `route` and the dashboard show a dead link as up, if the relay that they ask is cut off

Status: mended

**Found by** a tester.

**How it showed.** One relay lost its UDP to all others, and then a link of its site failed. 30 s later `route` and the dashboard still showed that link as up.

**Cause.** Such a relay keeps its last link table. `Console::ask_one` takes the first answer, and `sees_out_of` (`dashboard/src/links.rs`) believes that table. The relay also takes itself for the leader, and exports `meshline_link_up` from it.

**Fix.** A relay that is too far out of touch to start calls shows each link as `unknown`, unless it knows it to be down, and gives no route. `meshline route` prefers a relay that is in touch. A link that is unknown has no metrics.

**Tests.** `a_relay_that_is_cut_off_vouches_for_no_link_and_has_rejected_no_files` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `upkeep/a_cut_off_relay_answers_for_its_site.py route` and `dashboard`.
