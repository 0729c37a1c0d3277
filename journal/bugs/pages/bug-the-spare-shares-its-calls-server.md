# `failOverTurn` can put its spare on the call's own server

Status: partly mended

**Found by** a tester.

**How it showed.** The first server was down as the call began, and returned. The call and its spare were both on the second, whose death gave gaps of up to 1.2 s.

**Cause.** `clients/js/src/turn.js` compares the configured URL with the one in the statistics, to which Chromium adds the port, and falls back on the first server.

**Fix.** URLs are compared with their default ports filled in.

**What is left.** Firefox's statistics have no URL, so there the first server is still taken to be in use. A tester measured gaps of 0.9 to 1.5 s, against 0.5 s.
They do have the relayed address, but a page can't tell which of its servers gave that, if they have names or are behind a NAT. The spare would have to be made again on each server until its address differs. That was not tried.

**Tests.** `a server is known by a URL that has no port` (`clients/js/test/spare.test.mjs`). Among [the findings' cases](../../../tests/outside/findings/README.md): `pages/turn-pages.mjs no-port`. Expected to fail: `pages/spare-server.mjs firefox`.
