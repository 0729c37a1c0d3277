# A new tab's hang-up was dropped at its reload

Status: mended

**Found by** a tester.

**How it showed.** A new tab hung up while it was offline. Its reload ended `superseded`, and at the next join the other party heard it again.

**Cause.** It came with the rule that a replaced tab drops its goodbye. A tab that has never read its log knows no writer, so it took the earlier tab for a later one.

**Fix.** A goodbye stands if its load has a greater name than the log's last writer.

**Cost.** Names begin with the time. So between devices that never met in the log, their clocks decide whether the hang-up counts.

**Tests.** "a new tab's reload finishes the hang-up…" in `clients/js/test/joining.test.mjs`, and `pages/last-acts.mjs lost-hang-up` among [the findings' cases](../../../tests/outside/findings/README.md).
