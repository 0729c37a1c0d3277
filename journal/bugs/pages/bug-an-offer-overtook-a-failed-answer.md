# `joinServer` never gave a failed answer again if the page offered next

Status: mended

**Found by** a tester, before any release had these retries.

**How it showed.** The page answered, and at once offered its camera. The app's function rejected the answer once, and the call never connected.

**Cause.** Only the latest description was retried.

**Fix** (`clients/js/src/server.js`). Descriptions are carried in order. A description from the server ends the retries of those before it.

**Cost.** An offer waits until the app's promise for the answer before it is fulfilled.

**Tests.** "an answer that the app fails to carry…" in `clients/js/test/transport.test.mjs`, and `pages/lost-answer.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
