# A frozen tab is not heard

Status: open

**Found by** a tester.

**How it showed.** A tab of Chromium was frozen for 5 s by the DevTools protocol. The other party heard nothing meanwhile, though video went on. A plain connection has no such gap. It was not shown that a browser freezes a tab in a call by itself.

**Cause.** Each frame of audio gets its time stamp in `age-worker.js`, which is frozen with the page.

**Tried.** Taking the sender's transform off at the `freeze` event. Chromium then sends no audio at all until another is set, even in a tab that is not frozen.
Only a sender that never had a transform goes on, and without stamps the other page would play late packets.

**Tests.** Expected to fail: `pages/still.mjs frozen` among [the findings' cases](../../../tests/outside/findings/README.md).
