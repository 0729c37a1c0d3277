# A step of the clock removed a live call's storage

Status: mended

**Found by** reading [the fix for a full storage](bug-ended-calls-filled-the-storage.md).

**How it showed.** In virtual time, the clock jumped 30 days ahead, and the page joined another call. The first call's keys were removed, with its unacknowledged messages.

**Cause.** A call's age was taken from the machine's clock alone.

**Fix.** A call is old only if the token that is joining was also minted 30 days after its own, and after its last load. Tokens without the claim `since` leave it to the clock.

**Cost.** None.

**Test.** "a live call is not forgotten…" in `clients/js/test/storage.test.mjs`.
