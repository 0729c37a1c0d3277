# Firefox never showed a camera whose first offer was withdrawn

Status: mended

**Found by** a tester. It came with [failover under an open offer](bug-an-open-offer-held-up-failover.md), before any release.

**How it showed.** One Firefox called `addTransceiver` as its edge failed. The other never decoded that video, and neither had an error.

**Cause.** The transceiver gets a second section in the next offer, with the same SSRCs. The receiving Firefox keeps them bound to the first section, which is now inactive.

**Fix** (`clients/js/src/leftovers.js`). If an offer moves an SSRC, Firefox first answers a copy of it alone, in which the old section is sent another SSRC and the new one none.

**Tried.** Leaving the SSRCs out of the second offer failed, and so did keeping the old section active. Stopping the old section worked, but would end a track that the other party has put there.

Withdrawing itself has to stay. ICE can restart only in a stable state, and an old offer can't be set again after that. Party A could close its offer with a made-up answer, and keep its sections. Party B could not, since a crossing offer may use them for something else.

**Cost.** One more `track` event, for the unused section. The receiver has the fix, so a Firefox with the package of 0.2.0 still misses that video.

**Tests.** "Firefox shows a transceiver's video…" in `clients/js/test/changes.mjs`, and `pages/stories.mjs camera` among [the findings' cases](../../../tests/outside/findings/README.md).
