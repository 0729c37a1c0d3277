# The dashboard's telephone told the wrong move, and hung up at a double click

Status: mended.

**Found by** a tester of the dashboard, in a browser.

**How it showed.**

- Both of London's relays were killed in turn, and the call went to Paris. The story said "moved to new-york › paris › london", though London was dark, and never named the new edge. That was so in two runs of five.
- A double click on **Call** gave "The call has ended".
- At 1366 by 657 the story and **Hang up** were off the screen, and the legend covered Sydney.

**Cause.** `Felt.story` told the first of the moves that were near the longest gap, and that could be the other party's passing change of path. **Call** becomes **Hang up** at the first click.

**Fix.** Moves within 2 s are one event, told by its last change of edge, or else of path. The second click of a double click does nothing. On a low screen the story and the button come before the pictures, and the map leaves room for its legend.

**Cost.** On a low screen the pictures need scrolling.

**Tests.** In Chromium: `a_users_calls_are_kept_up_to_date_and_the_telephone_names_the_edge_that_a_failure_led_to`, and the end of `a_search_leads_from_a_site_or_a_relay_to_its_call_and_only_a_link_in_use_is_said_to_lose_nothing`.
Among the findings' cases: `screens/lab.mjs second-kill` and `double-click`. The layout was checked by eye.
