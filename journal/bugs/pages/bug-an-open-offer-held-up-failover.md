# Firefox did not leave a failed edge while its offer was open

Status: mended

**Found by** a tester.

**How it showed.** An edge that was paused as the camera came on cost 2.8 s, and one that died while the other page showed a dialog cost 9 s. With `joinServer`, one offer that the app failed to carry ended failover for good.

**Cause.** A restart needs a stable signalling state, so it waited for the answer.

**Fix** (`clients/js/src/negotiation.js`). The offer is rolled back, and ICE is restarted with the page as the answerer, now in Firefox too: an offer of its own would hold the new tracks.
The answer, when it comes, is set as an offer, and the page offers again. `joinServer` gives the app a description again until it is carried.

A rollback alone failed: Firefox then refuses a remote restart, as if it were still offering. It first answers the unchanged description.

**Cost.** One more exchange. A transceiver that `addTransceiver` made for the withdrawn offer gets a second media section, and the first stays, on a transceiver of its own.

**Tests.** "Firefox leaves its edge while its offer is open…" in `clients/js/test/changes.mjs`, the last of `transport.test.mjs`, and `pages/media.mjs` and `pages/join-server.mjs lost-offer` among [the findings' cases](../../../tests/outside/findings/README.md).
