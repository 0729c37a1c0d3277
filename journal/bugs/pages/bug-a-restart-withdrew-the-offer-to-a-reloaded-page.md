# A restart of ICE withdrew the offer to a reloaded page, and the call stayed silent

Status: mended

**Found by** "Chromium can still negotiate after the other page has stopped its first transceiver", in one run of `scripts/test` in four. It came with [failover under an open offer](bug-an-open-offer-held-up-failover.md), before any release.

**How it showed.** The other page's audio had just stopped, and it was reloaded. In 4 of 15 timings the call never resumed, against 0 of 15 at `cc437d93`.

**Cause.** The silence restarted ICE while the offer to the new connection was open, which withdrew it. Its answer was then set as an offer, and Chromium refused that one's DTLS role.

**Fix.** That one offer is never withdrawn. No media can flow until it is answered. None of 30 timings fails now.

**Test.** "an offer to a reloaded page outlasts a restart of ICE", in `clients/js/test/negotiation.test.mjs`.
