# The other page's reload ended Chromium's simulcast and data channels

Status: mended

**Found by** a tester.

**How it showed.** Audio came back, but no frame or data did, and there was no `error`.

**Cause.** Chromium kept its connection for the new page. A new DTLS handshake closes its channels. Its simulcast streams have no SSRC in the description, and probably no longer carry their MID.

**Fix.** A connection with either is replaced, as Firefox's always is.

**Cost.** Such an app needs `newConnection`. Without it the page says so, and keeps its other tracks.

**Tests.** "Chromium's simulcast and data channel…" in `clients/js/test/changes.mjs`, and `pages/reload.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
