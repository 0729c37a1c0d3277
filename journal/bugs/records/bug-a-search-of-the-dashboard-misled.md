# A search for a site or a relay misled

Status: mended.

**Found by** a tester of the dashboard, in a browser.

**How it showed.** The manual says that a search for a site or a relay shows "its paths and records". London's panel led to no call, though London carried one. And `london/99`, which does not exist, opened London with no word of that.

**Cause.** `sitePanel` listed only relays and links. The page knew only how many relays a site has, so it dropped a relay's number unchecked.

**Fix.** The panel lists up to six calls that end at the site or cross it, or those of the relay that was sought. Each leads to its path, and later to its record. The server names each site's relays.

**Cost.** The server keeps three legs of each relay that it has asked.

**Tests.** `a_search_leads_from_a_site_or_a_relay_to_its_call_and_only_a_link_in_use_is_said_to_lose_nothing`, in Chromium. Among the findings' cases: `screens/dashboard.mjs site-calls` and `no-such-relay`.
