# A new tab can name the wrong party as having hung up

Status: open

**Found by** a tester.

**How it showed.** After A's hang-up, new tabs of both parties ended as `peer-hung-up`. A fuzzer also saw `connect` name the wrong party, if it was killed just after its hang-up and had no state, or was upgraded after its goodbye.

**Cause.** A page's records say only that it has closed, so the log that is read first decides.

**A fix to try.** Put the page's `ending` in its closing record.

**Tests.** Expected to fail: `known_issue_a_new_tab_names_the_wrong_party_…` in `clients/js/test/joining.test.mjs`, and `endings/reasons.py new-tab pages` among [the findings' cases](../tests/outside/findings/README.md).
