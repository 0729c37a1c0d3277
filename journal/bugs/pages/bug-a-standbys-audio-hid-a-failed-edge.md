# Soon after an ICE restart, Firefox heard a standby and went on sending to its failed edge

Status: mended

**Found by** seeds 47 and 51 of `clients/js/test/changes.mjs`, with a limit of 1 s.

**How it showed.** Firefox's edge was paused or cut off. Its own gap was 0.14 s, but it was not heard for 1.2 and 1.5 s.

**Cause.** By those gaps and the code: a restart with several candidates gives each of those edges a path to the page. A standby can then take over, and its audio hides the failure. Firefox sends only on the pair that it nominated.

**Fix** (`clients/js/src/failover.js`). For 30 s after such a restart, Firefox judges its edge by its socket, as it does when no audio comes.

**Cost.** Twelve requests a second for that time.

**Test.** "a page leaves a paused edge though another…" in `clients/js/test/transport.test.mjs`.
