# Old storage with a hang-up ended `superseded` again and again

Status: mended

**Found by** a tester, with more seeds of a random test.

**How it showed.** The other party had hung up too. Three loads in a row ended `superseded`, though no other tab was running.

**Cause.** A load gave up for its unheard goodbye, since another tab had run. But it kept that goodbye, since the call was over, so the next load did the same.

**Fix.** A load that knows of the other party's hang-up does not give up for its own.

**Test.** "old storage with a hang-up is not superseded…" in `clients/js/test/joining.test.mjs`.
