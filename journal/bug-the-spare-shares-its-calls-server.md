# `failOverTurn` can put its spare on the call's own server

Status: open

**Found by** a tester.

**How it showed.** The first server was down as the call began, and returned. The call and its spare were both on the second, whose death gave gaps of up to 1.2 s.

**Cause.** `clients/js/src/turn.js` compares the configured URL with the one in the statistics, to which Chromium adds the port, and falls back on the first server.

**Still to try.** This is untried. Compare scheme, host and port, with the default ports filled in.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `pages/turn-pages.mjs no-port`.
