# A page in Firefox that had been offline for 9 s was never heard again

Status: mended

**Found by** a tester.

**How it showed.** In 14 calls of 14 it heard the other page again, and messages flowed, but it sent no media. Neither page was told.

**Cause.** Its ICE had passed through `failed`. Firefox then sends nothing on that connection, though a restart connects it again.

**Fix.** The page notes that state. When the connection has a path again, it is replaced as after a failed handshake.

**Tests.** "a connection whose ICE has failed…" in `clients/js/test/firefox.test.mjs`, and `pages/offline.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
