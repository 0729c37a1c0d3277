# A listener whose answer found no room held up a page's messages

Status: mended

**Found by** a tester, from the code.

**How it showed.** A listener answered a message while the window or the storage was full, so its `send` threw. That message and all later ones waited for another listener, though there was soon room.

**Cause.** No listener was called again for a message for which it had thrown.

**Fix.** One that threw just what `send` threw is called again once that text fits, with the same `id`. Any other still waits, as does one that had sent something first, which would then come twice.

**Tests.** "a listener whose answer found the … full…" and "but not if it had sent something…" in `clients/js/test/joining.test.mjs`.
