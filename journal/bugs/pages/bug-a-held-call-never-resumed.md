# In Chromium, a call that was put on hold never resumed

Status: mended

**Found by** a tester.

**How it showed.** A page set `direction` to `sendonly` or `inactive`, and 3 s later to `sendrecv`. It heard nothing more, and had no `error`.

**Cause.** The silence made it restart ICE, which sets the other party's last answer as an offer. By the W3C's rule, an answerer needs no negotiation for a direction that the offer rules out.

**Fix** (`clients/js/src/negotiation.js`). The page notes the directions of each description that it sends, and offers when one differs.
To make no restart during a hold would not be enough, since a failure may need one.

**Cost.** The offer comes up to 60 ms after the change, or a second in a hidden page.

**Tests.** "a call in Chromium resumes…" in `clients/js/test/changes.mjs`, and `pages/hold.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
