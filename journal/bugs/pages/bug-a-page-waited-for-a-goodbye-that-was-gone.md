# A page waited for ever for a goodbye that was gone

Status: mended

**Found by** "whatever state each page returns with…" in `clients/js/test/control.test.mjs`, when its timing changed.

**How it showed.** A page had heard that the other was leaving, and never recorded its own hang-up.

**Cause.** It waited for the last words for as long as it heard the other party. That party had since joined without the storage that held them.

**Fix.** A later load has 20 s to say the goodbye again.

**Cost.** None.

**Test.** "a page does not wait for ever for the last words…" in `clients/js/test/ending.test.mjs`.
