# With a cell in doubt, pages stayed for 25 s after their goodbyes

Status: mended

**Found by** a tester.

**How it showed.** Both pages had hung up, and had all their messages. `ended` came 25 s later.

**Cause.** A page ended early only if it was settled, which none is after a loss of mail.

**Fix.** It ends, unsettled, once it has the other's goodbye and all that the store has left, and its own messages and goodbye are safe. A later load has no goodbye to go by, and still waits for last words.

**Test.** "two pages that have had each other's goodbye…" in `clients/js/test/truth.test.mjs`.
