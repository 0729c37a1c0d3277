# The dashboard showed a lossy link as healthy

Status: mended.

**Found by** a tester of the dashboard, in a browser.

**How it showed.** In a lab, links that no call used lost 10% of their packets. From 3 s after that began, 10 of 36 looks at a link showed it as up, with at most 2% loss. At 40% none did.

**Cause.** A trunk averages its loss over 400 datagrams, and reports none until it has lost three. An idle one sends only probes, so that takes long. The dashboard showed the 0% as a measurement.

**Fix.** A link has a figure for its loss only if it has load, a relay was seen to send media on it, or the loss is over 2%. Otherwise its panel says "not known", and why. "All is well" says how many links are idle.
Probing faster would show the loss sooner, but a fleet has a million idle trunks, and that changes routing.

**Cost.** An idle link's loss shows no sooner than before. In a large fleet, a link with under 2% load can lack its figure until its gateway has been asked.

**Tests.** `an_idle_link_has_no_figure_for_its_loss_until_that_shows`, and in Chromium `a_search_leads_from_a_site_or_a_relay_to_its_call_and_only_a_link_in_use_is_said_to_lose_nothing`.
Among the findings' cases: `screens/lab.mjs idle-loss`, which now passes because no figure is given.
