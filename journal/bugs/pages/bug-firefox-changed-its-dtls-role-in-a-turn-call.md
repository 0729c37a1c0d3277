# After one TURN failover with Firefox, Chromium could make no other

Status: mended

**Found by** a tester, in real browsers.

**How it showed.** Firefox called Chromium, both with `failOverTurn`, and Firefox was the polite peer. At the first failover Chromium said "Failed to set SSL role", and stayed in `have-local-offer`: 5 runs of 5. The next server's failure silenced the call for good.

**Cause.** Firefox is the DTLS server after its first offer, but answers an ICE restart's `a=setup:actpass` with `active`.

**Fix** (`clients/js/src/turn.js`). In Firefox, `failOverTurn` wraps the connection's `setRemoteDescription`. If this end is the server, an offer with the same fingerprint gets `active` for `actpass`.

**Cost.** The app's `remoteDescription` differs in that line from what it set.

**Tests.** "a TURN call's DTLS server…" in `clients/js/test/firefox.test.mjs`, and `pages/turn-glare.mjs firefox-chromium-caller` among [the findings' cases](../../../tests/outside/findings/README.md).
