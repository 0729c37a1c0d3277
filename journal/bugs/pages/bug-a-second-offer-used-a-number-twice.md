# After offers had crossed, Firefox refused Chromium's next

Status: mended

**Found by** the random calls in browsers.

**How it showed.** In the random call of seed 5, both pages added video at once, Chromium by `addTransceiver`. Firefox reported "duplicate extension id 6", and never got that track. Version 0.2.0 loses it too, and plain connections lose all media.

**Cause.** libwebrtc keeps the numbers of header extensions even from [an offer that was never set](bug-crossed-offers-lose-a-track.md). Its next offer had one of those beside Firefox's use of the same number.

**Fix** (`clients/js/src/extensions.js`). An offer leaves out each extension whose number is taken.

**Cost.** That section lacks the extension, which here was `video-content-type`.

**Test.** "Firefox takes the offer that Chromium makes again…" in `clients/js/test/changes.mjs`.
