# Chromium could not restart ICE once its simulcast had been declined

Status: mended

**Found by** the random calls in browsers.

**How it showed.** In the first random call of `clients/js/test/changes.mjs`, Chromium offered simulcast to Firefox, which takes one stream. Chromium's next restart failed with "negotiates simulcast but does not negotiate the RID RTP header extension".

**Cause.** A restart makes the page the answerer. libwebrtc answers with simulcast whatever was offered, and refuses that answer if it lacks the extension.

**Fix** (`clients/js/src/description.js`). The extension is added to the offer of a restart. To take simulcast out of the answer instead stopped the video.

**Chromium's own limit.** On plain connections too, it fails so at a real offer of Firefox's, and at its own offer of simulcast after it has answered one.
The same edit did not mend that, since Firefox had given the extension's number to another. So in the random calls Chromium sends Firefox one layer.
Nor does a plain Chromium show video that comes in a section in which it sends simulcast, so two Chromiums there share no section of video.

**Test.** "Chromium restarts ICE after…" in `clients/js/test/changes.mjs`.
