# After Firefox had restarted ICE, a Chromium page could add no track

Status: mended

**Found by** a tester.

**How it showed.** Firefox made the first offer, later answered one, and then restarted ICE, as it does for any silence. Chromium's next offer failed with "Failed to set SSL role", and its new track never came. A microphone that was turned off and on stayed off.

**Cause.** A restart sets the other party's offer again, which leaves the DTLS role open. Firefox, the server, then answered as the client, and did so in every real answer afterwards.

**Fix** (`clients/js/src/negotiation.js`). The offer that is set again names the role that the other party has.

**Tests.** `Firefox keeps its DTLS role when it restarts ICE after it has answered an offer` (`clients/js/test/calls.test.mjs`). Among [the findings' cases](../../../tests/outside/findings/README.md): `pages/tracks.mjs firefox-role` and `firefox-role-failover`.
