# Firefox could stop watching its call for good

Status: mended

**How it showed.** In 2 of about 45 calls in which the other page was reloaded, a script in Firefox never returned. A trial then showed that `getStats` can hang there.

**Cause.** Firefox never answers `getStats` if the connection is closed just after it is asked. The package reads it every 60 ms, and replaces the connection when the other page is reloaded.
Its loop could so wait for ever, and Firefox would no longer leave a paused edge or report an interruption.

**Fix.** A reading is given up when its connection is closed.

**Cost.** None.

**Test.** "Firefox goes on watching…" in `clients/js/test/calls.test.mjs`.
