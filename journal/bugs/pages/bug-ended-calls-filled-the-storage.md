# Ended calls filled `localStorage`, and then no message was delivered

Status: mended

**Found by** a tester.

**How it showed.** With 8,000 characters free, the thirteenth call got only "the storage is full, so messages wait". An empty storage would last some 8,300 calls.

**Cause.** Nothing removed a call's keys.

**Fix** (`clients/js/src/storage.js`). Each load removes the calls that have not been loaded for 30 days. A write that finds no room removes the settled ones, and tries again.
They are not removed at once, since without a mailbox only the state tells a reloaded page that its call is over.

**Cost.** A page that is loaded after that is as a new tab. Each `join` reads all of the package's keys.

**Tests.** `clients/js/test/storage.test.mjs`, and `pages/tabs.mjs storage` among [the findings' cases](../../../tests/outside/findings/README.md).
