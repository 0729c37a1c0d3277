# A tab that woke was handed a message that a later tab had had

Status: mended

**How it showed.** A tester held a tab in a dialog while a message came for it, and went on in another. The first tab woke, and handed that message over 12 s after the later ones.

**Cause.** A pause held back only sending, was noticed only after the waiting notes had been handled, and ended with any answer, even one from before.

**Fix.** A pause is looked for before each note and each message, by two clocks. Only a check that was sent after it ends it. Without a cell the other page must echo it.

**Cost.** After a pause of 2 s, a page whose cell is down is handed nothing until the cell is back.

**Tests.** "a tab that wakes is handed nothing…" and "but it goes on…" in `clients/js/test/ending.test.mjs`.
