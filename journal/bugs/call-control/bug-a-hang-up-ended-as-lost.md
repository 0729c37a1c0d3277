# A call that was hung up ended as `lost`, and settled

Status: mended

**Found by** a tester.

**How it showed.** A party was asleep for 65 s while the other hung up. It collected everything, and ended `lost` and settled. A page said so at every reload.

**Cause.** It answered the goodbye, and kept the reason for which it had begun to leave.

**Fix.** A goodbye, of either party, replaces `lost`. So does a denial.

**Tests.** `but_it_ends_as_a_hang_up_…` (the caller's stories), "a page that is lost, and then collects…" in `clients/js/test/joining.test.mjs`, and `endings/reasons.py asleep` and `pages/asleep.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
