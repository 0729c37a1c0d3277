# The dashboard said that a slow link had come back

Status: mended

**Found by** a tester, in the demo.

**How it showed.** After "Add 80 ms" the feed said "came back, on trial", and 5 s later "returned to full use". The link left the troubles while it still took 118 ms for 38.

**Cause.** Link state has no memory of a link's usual delay. A link is `Unsettled` for 5 s after any change for the worse, and the feed took every such notice for the end of an outage.

**Fix** (`relay/src/link_watch.rs`). Each relay remembers the earlier delay of the links whose delay has risen, for an hour. `/v1/links` and the notices say how much slower a link is, and the notices how much it loses. The feed tells the worst that is true, once.
Remembering it in the dashboard would be simpler, but that asks nothing while no page is open, and people open it after the trouble has begun. Putting it in link state would cost every LSA a byte for each link.

**Tests.** `a_link_that_has_grown_slower_is_shown_so_until_it_is_mended` (relay stories), `a_link_that_is_still_slow_or_lossy_has_not_come_back`, and in Chromium `a_slow_link_stays_among_the_troubles_and_a_leaders_death_leaves_its_site_up`.
