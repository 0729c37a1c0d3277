# A page had a message acknowledged after the other had hung up and settled

Status: mended

**Found by** a tester.

**How it showed.** A tester's new tab joined after its party's hang-up, sent a long message, and was closed while that was being stored. The other party then had a message acknowledged, which nobody collected.

**Cause.** Only the last piece of a batch was read for a hang-up, and the first pieces made the reader pass over the summary that had it.

**Fix.** Every record is read for a hang-up. A load that finds its party's log closed stores no message of its own.

**Tests.** "a hang-up is heeded on a piece…" and "a page that joins after its party has hung up…" in `clients/js/test/control.test.mjs`.
