# After any second offer, Chromium has no standby

Status: open

**Found by** a tester.

**How it showed.** A bare client made an offer, as for a new track. A minute later its edge was killed or drained, and audio never returned. Pages make such offers when the other reloads or mutes, when video is added, and at an `online` event. Their gaps were 1 to 7.6 s.

**Cause.** At the offer Chromium becomes `controlling`, and its writable pairs go from 5 to 1. The next 487 restores the role, but not the pairs, which fits libwebrtc's pruning. `Failover.#renew` (`clients/js/src/failover.js`) counts a pruned pair as checked until it is deleted.

**Still to try.** This is untried. Follow every offer with an ICE restart in which the page is the answerer, also in `restartAlone`. In `#renew`, take a pair that has succeeded and is not `writable` for lost. Don't restart for silence while the edge hears the party. A bare client needs the same step in its guide.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `pages/bare-offer.mjs`, `pages/bare-offer.mjs SIGNAL=SIGTERM`, `pages/plain-pages.mjs reloaded-crash SWAP=1`, `pages/plain-pages.mjs muted-crash`, `pages/plain-pages.mjs video-crash` and `pages/plain-pages.mjs online-crash`.
