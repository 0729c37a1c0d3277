# A new tab's message came after its party's goodbye

Status: mended

**Found by** a tester.

**How it showed.** A hung up and settled. Its link was opened in a new tab, which sent a message at once, just as B joined. B was handed that message after the goodbye, in 12 calls of 16. It was not acknowledged.

**Cause.** The new tab kept such a message out of the mailbox, but not out of its notes.

**Fix.** A load that reads its party's hang-up drops the messages of all loads that are later than that record's writer and have not taken over. They count as `unacknowledged`.
To withhold them would not do: the receipt for the tab's own goodbye would acknowledge them, and with one file neither page settles without that goodbye.

**Cost.** None. A hang-up that no record holds is [another bug](../call-control/bug-a-message-after-a-hang-up.md).

**Tests.** "a new tab sends nothing after…" and "but its reload sends the last words…" in `clients/js/test/truth.test.mjs`, and `endings/page_reloads.py after pages` among [the findings' cases](../../../tests/outside/findings/README.md).
