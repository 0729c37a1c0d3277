# The other page's reload half undid a hold, and every later one

Status: mended

**Found by** a tester.

**How it showed.** A held the call by `inactive` or `sendonly`, and B was reloaded. A then received B's microphone on a new track, which no later hold stopped.

**Cause.** A new connection gives its track only to a section that receives (RFC 9429, section 5.10), so B's got one of its own.

**Fix** (`clients/js/src/hold.js`). Each description names the kinds of media that have gone both ways in the call. If a new connection's first offer has that audio on hold, it first answers a copy alone that is off hold. Its tracks so take their old sections.

Doing that for every section was ruled out: a camera could take a section that only ever sends, and would never be seen.

**Cost.** Both pages need this version. If both are reloaded, the call begins anew, and an app that starts on hold gets what a plain connection gives.

**Tests.** "a hold stands…" in `clients/js/test/changes.mjs`, and `pages/stories.mjs held` among [the findings' cases](../../../tests/outside/findings/README.md).
