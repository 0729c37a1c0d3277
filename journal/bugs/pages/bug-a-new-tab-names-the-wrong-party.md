# A new tab can name the wrong party as having hung up

Status: mended for pages; open where the reason was never recorded

**Found by** a tester.

**How it showed.** After A's hang-up, new tabs of both parties ended as `peer-hung-up`. A fuzzer also saw `connect` name the wrong party, if it was killed just after its hang-up and had no state, or was upgraded after its goodbye.

**Cause.** A page's records said only that it had closed, so the log that was read first decided.

**Fix.** They have its `ending`, which takes the place of a later load's guess. A page that died before it recorded its own goes by the other party's record, or by `isAnswer` in its notes.

**What is left.** Earlier versions recorded no reason. The fuzzer's two cases were not run again, and no fix was tried.

**Tests.** "new tabs know who hung up…" and "a new tab knows that its party hung up…" in `clients/js/test/joining.test.mjs`, and `endings/reasons.py new-tab pages` among [the findings' cases](../../../tests/outside/findings/README.md).

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
