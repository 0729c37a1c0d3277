# A reload of a refused call was not told why

Status: mended

**Found by** a tester.

**How it showed.** A denied page was loaded again with its storage. It ended as `refused`, with no `refused` event.

**Cause.** It took only the ending from its storage.

**Fix.** It gives the stored refusal too.

**Test.** "a reload of a refused call…" in `clients/js/test/truth.test.mjs`.
