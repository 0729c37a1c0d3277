# A search for a site or a relay misleads

Status: open.

**Found by** a tester of the dashboard, in a browser.

**How it showed.** The manual says that a search for a site or a relay shows "its paths and records". London's panel led to no call, though London carried one. And `london/99`, which does not exist, opened London with no word of that.

**Cause.** `sitePanel` lists only relays and links. `siteNamed` in `web/fleet.js` drops a relay's number unchecked.

**Test.** Among the findings' cases: `screens/dashboard.mjs site-calls` and `no-such-relay`.
