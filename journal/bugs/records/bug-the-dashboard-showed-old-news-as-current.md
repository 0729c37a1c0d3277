# The dashboard shows old news as current

Status: open.

**Found by** a tester of the dashboard, in a browser.

**How it showed.**

- The dashboard's server was paused, and a site went dark. The page went on saying that all relays were ready, with no "Out of date".
- A user's calls were on the screen, and she made another. The list did not change until the page was reloaded.

**Cause.** `request` in `web/api.js` has no time limit, so a server that hangs causes no failure. `askCall` in `web/main.js` asks for a user's calls only once.

**Test.** Among the findings' cases: `screens/dashboard.mjs hung` and `user-list`.
