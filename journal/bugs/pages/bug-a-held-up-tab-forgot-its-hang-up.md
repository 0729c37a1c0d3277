# A tab that was held up forgot its hang-up

Status: mended

**Found by** the random histories of `clients/js/test/histories.test.mjs`, in seeds 200729, 201076, 201398, 503840 and 505827. Seed 200358 had once failed with the same words, but did not again at any of ten commits.

**How it showed.** A new tab stood still before its first record, and hung up. It ended as `lost`, and its reload went on with the call.

**Cause.** Every load that gave way dropped its unheard goodbye, even if it knew of no later tab.

**Fix.** It drops that only for a load with a greater name. Otherwise the next load finishes the hang-up, as it does after a reload.

**Test.** "a hang-up is kept for the next load…" in `clients/js/test/truth.test.mjs`.
