# After one page had stopped its first transceiver, the other could not negotiate

Status: mended

**Found by** a tester.

**How it showed.** In Chromium, party B stopped its audio transceiver. Party A failed to set its answer, and no track that either added later was heard.

**Cause.** [The fix for Firefox's DTLS role](bug-firefox-changed-its-dtls-role.md) read the role from any section. The stopped one named the role of a transport that was gone.

**Fix** (`clients/js/src/negotiation.js`). Only Firefox is told its role. Chromium keeps its own.

**Tests.** `Chromium can still negotiate after the other page has stopped its first transceiver` (`clients/js/test/calls.test.mjs`).
