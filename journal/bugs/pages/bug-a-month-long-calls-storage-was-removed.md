# Another call removed the storage of a page that had been open for a month

Status: mended

**Found by** a tester, from the code.

**How it showed.** In virtual time, `join` removed the keys of a live call whose page was loaded 31 days before.

**Cause.** A call's age was that of its last load.

**Fix.** A page notes every 5 s that it runs, and the age counts from there.

**Test.** "another call leaves the storage…" in `clients/js/test/truth.test.mjs`.
