# A replaced tab forgot its counts, and numbered from 1 again

Status: mended

**Found by** a tester.

**How it showed.** A tab with three acknowledged messages was replaced while a fourth waited. When it joined again, `counts.sent` and `counts.acked` were 0, and `send` returned 1.

**Cause.** A page that gave up its unacknowledged messages cleared its counts altogether.

**Fix.** It counts on from its last acknowledged message, so no acknowledged number is given twice.
The numbers of those that it gave up are used again, as the documents now say. To skip them would make the next `acked`, which covers all lower numbers, [acknowledge messages that never came](bug-a-lost-page-reused-numbers.md).

**Cost.** None.

**Tests.** "a replaced tab that gives up a message counts on…" in `clients/js/test/truth.test.mjs`, and `endings/page_reloads.py counts pages` among [the findings' cases](../../../tests/outside/findings/README.md).
