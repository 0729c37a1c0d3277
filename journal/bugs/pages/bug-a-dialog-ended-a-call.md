# A dialog that was open for a minute ended a healthy call

Status: mended

**Found by** a tester.

**How it showed.** In Firefox, 4 calls of 5 ended as `lost` when `confirm()` returned after 65 s. Audio had flowed all the while.

**Cause.** The first timer after the dialog judged the other page's silence before any note or statistics had been read.

**Fix.** A page that has stood still listens for 5 s first, once for each silence.

**Tests.** "a page that has stood still for over a minute…" in `clients/js/test/joining.test.mjs`, and `pages/dialog.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
