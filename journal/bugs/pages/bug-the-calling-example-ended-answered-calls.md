# The calling example ended answered calls

Status: mended

**Found by** a tester.

**How it showed.** After its backend had restarted, any ring ended a call. So did two reloads a minute apart. And each use of the camera made the next slower, up to 9 s.

**Cause.** A talking page ignored only the view `idle`. The backend never cancelled the timer of a device's absence. Each use of the camera added a media section.

**Fix.** A talking page ignores the views of other calls, and rings afterwards if one still does. A device's return cancels its timer. The camera has one transceiver.

**Tests.** `clients/js/test/calling.mjs` and `calling-backend.test.mjs`, and `pages/calling.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
