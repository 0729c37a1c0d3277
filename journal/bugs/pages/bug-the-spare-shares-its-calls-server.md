# `failOverTurn` can put its spare on the call's own server

Status: mended

**Found by** a tester.

**How it showed.** The first server was down as the call began, and returned. The call and its spare were both on the second, whose death gave gaps of up to 1.2 s.

**Cause.** `clients/js/src/turn.js` compares the configured URL with the one in the statistics, to which Chromium adds the port, and falls back on the first server.

**Fix.** URLs are compared with their default ports filled in.

**Tests.** `a server is known by a URL that has no port` (`clients/js/test/spare.test.mjs`). Among [the findings' cases](../../../tests/outside/findings/README.md): `pages/turn-pages.mjs no-port`.
