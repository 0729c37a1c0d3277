# A tab that woke was handed a message that a later tab had had

Status: mended

**Found by** a tester.

**How it showed.** A tester held a tab in a dialog while a message came for it, and went on in another. The first tab woke, and handed that message over 12 s after the later ones.

**Cause.** A pause held back only sending, was noticed only after the waiting notes had been handled, and ended with any answer, even one from before.

**Fix.** A pause is looked for before each note and each message, by two clocks. Only a check that was sent after it ends it. So does the other page's echo of the pause, if no later tab can have had a message unknown to that page.

**Cost.** After a pause of 2 s, a message that may be in a cell that is down waits until the cell is back. The first fix held back every message then, which a tester found.

**Tests.** "a tab that wakes is handed nothing…", "a page that has stood still…" and "but it goes on…" in `clients/js/test/ending.test.mjs`.
