# A frozen tab is not heard

Status: open

**Found by** a tester.

**How it showed.** A tab of Chromium was frozen for 5 s by the DevTools protocol. The other party heard nothing meanwhile, though video went on. A plain connection has no such gap. It was not shown that a browser freezes a tab in a call by itself.

**Cause.** Each frame of audio gets its time stamp in `age-worker.js`, which is frozen with the page.

**Untried fix.** Take the transforms off at the `freeze` event. Chromium ignores one that is set later, so the call would then go on without its check for late packets, or need a new connection.

**Tests.** Expected to fail: `pages/still.mjs frozen` among [the findings' cases](../../../tests/outside/findings/README.md).
