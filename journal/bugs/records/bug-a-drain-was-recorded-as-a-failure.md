# A drain was recorded as a failure, and a hang-up as a denial

Status: mended

**Found by** a tester, on real processes.

| how it showed | cause | fix |
|---|---|---|
| `meshline drain --site` left 6 of 6 unharmed calls recorded as hit. They counted as hit and usable, which flatters the main number | the records assumed that a party leaves its home only when that fails, and that a path is displaced only by a failure | leaving a drained site, or going home, is a change and no failure |
| after that fix, WebRTC calls were still hit | relays pass a moving party's packets to each other, with the mark of a detour | that mark is ignored at a drained edge, and for the first second at the next |
| a page hung up, and its user was denied 10 s later. The call was recorded as denied | an edge keeps a WebRTC leg until its silence, and the denial came first | the goodbye decides |

**What it costs.** A real detour of a WebRTC call at a drained edge no longer counts as a hit, unless its path changes. Its loss and gaps still count.

A site whose last relay is stopped is still recorded as a failure of its calls' edge, although nothing may be lost.

**Tests.** `a_site_loses_its_callers_to_its_neighbour_and_gets_them_back` and `a_user_who_is_denied_after_her_page_has_hung_up_was_not_denied_that_call`.
