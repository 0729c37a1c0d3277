# The dashboard showed old news as current

Status: mended.

**Found by** a tester of the dashboard, in a browser.

**How it showed.**

- The dashboard's server was paused, and a site went dark. The page went on saying that all relays were ready, with no "Out of date".
- A user's calls were on the screen, and she made another. The list did not change until the page was reloaded. A record said "The call goes on" 15 s after the hang-up.

**Cause.** Requests had no time limit, so a server that hung caused no failure. The page asked for a user's calls once, and for a record three times.

**Fix.** A request fails after 10 s, or 2 minutes if it goes to every relay. Any failure, a panel's too, shows "Out of date", and turns the verdict into "Not known".
A user's list and an incomplete record are sought again, and say as of when they are.

**Cost.** While such a panel is open, every relay is asked each 5 s. With over 240 relays it is less often, so that 48 are asked in a second on average.

**Tests.** In Chromium: `a_server_that_hangs_is_noticed_and_so_is_its_return` and `a_users_calls_are_kept_up_to_date_and_the_telephone_names_the_edge_that_a_failure_led_to`. Among the findings' cases: `screens/dashboard.mjs hung` and `user-list`.
