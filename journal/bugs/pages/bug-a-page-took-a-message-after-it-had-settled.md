# A message was acknowledged for a page that had ended settled

Status: mended

**Found by** a tester.

**How it showed.** In a tester's random calls, a page that had settled was loaded again, and gave a receipt for a message that had been waiting. Nothing was lost, but `isSettled` had not been final.

**Cause.** A later load took direct messages as any other.

**Fix.** A load that finds its party's log closed takes only what is stored.

**Tests.** "nor does it give a receipt…" in `clients/js/test/control.test.mjs`, and `histories.test.mjs`.
