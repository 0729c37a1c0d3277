# A call ended as `lost` while its video played

Status: mended

**Found by** a tester.

**How it showed.** The other party had muted, and left a dialog open for a minute.

**Cause.** Only notes and audio counted as signs of life.

**Fix** (`clients/js/src/arrivals.js`). Video, data and RTCP's receiver reports count too.

**Tests.** "a call is not lost while…" in `clients/js/test/joining.test.mjs`, and `pages/still.mjs dialog` among [the findings' cases](../../../tests/outside/findings/README.md).
