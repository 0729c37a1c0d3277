# Firefox never connected again after the other page's reload

Status: mended

**How it showed.** The other page reloaded, and neither heard the other for the rest of the call. It took a reload of about 0.6 s, so a test in real browsers failed only now and then.

**Cause.** The silence made Firefox move to its standby, which became its edge. The other page came back before a reading had shown that, so the new connection went to the former edge.
Firefox was the DTLS server, and sent nothing that would have made that relay take over again. The other party's handshake went to the edge, where nobody listened.

**Fix** (`clients/js/src/failover.js`). While Firefox waits for a handshake and another relay says that it is the edge, the page restarts ICE with that one.

**Cost.** None. Such a reload takes up to 2 s longer than others.

**Test.** "Firefox finds its edge again…" in `clients/js/test/calls.test.mjs`.
