# A page that was party A, and had no track, never connected

Status: mended

**Found by** a tester.

**How it showed.** A tester's page joined, and added its microphone later or never.

**Cause.** Its first offer had no media section, which the browser rejects, and no other was made.

**Fix.** It offers to receive audio. A later track takes that section.

**Tests.** "party A offers audio though it has no track" in `clients/js/test/joining.test.mjs`.
