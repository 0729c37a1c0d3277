# A tab that woke overwrote a later tab's storage

Status: mended

**Found by** a tester.

**How it showed.** Testers shared `localStorage` between two tabs, and woke the first. The second was reloaded. Its counts went back, a message vanished, and the next took its number and its `acked`.

**Cause.** Each tab wrote its whole state under one key.

**Fix.** Each load has a key of its own, and the party's key names the load that owns the state. A tab that finds a later one there ends as `superseded`. To read before each write would not have been enough: a tab that wakes may see the storage as it was before. If a second copy does not fit, a load keeps the last one's key, and only that read protects it.

**Tests.** "a tab that wakes, and sees…" in `clients/js/test/ending.test.mjs`.
