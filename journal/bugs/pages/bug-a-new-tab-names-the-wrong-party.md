# A new tab can name the wrong party as having hung up

Status: mended for pages; open where the reason was never recorded

**Found by** a tester.

**How it showed.** After A's hang-up, new tabs of both parties ended as `peer-hung-up`. A fuzzer also saw `connect` name the wrong party, if it was killed just after its hang-up and had no state, or was upgraded after its goodbye.

**Cause.** A page's records said only that it had closed, so the log that was read first decided.

**Fix.** They have its `ending`, which takes the place of a later load's guess.

**What is left.** Earlier versions recorded no reason. A party that dies between saying goodbye directly and recording it, and has no state, leaves none either, and takes the answer for a hang-up. The fuzzer's two cases were not run again, and no fix was tried.

**Tests.** "new tabs know who hung up…" in `clients/js/test/joining.test.mjs`, and `endings/reasons.py new-tab pages` among [the findings' cases](../../../tests/outside/findings/README.md). Expected to fail: `known_issue_a_new_tab_names_the_wrong_party_…` in that file.
