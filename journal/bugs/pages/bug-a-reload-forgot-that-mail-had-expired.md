# A reload forgot that mail had expired, and ended settled

Status: mended

**Found by** the random histories of `clients/js/test/tabs.test.mjs`, in seed 302819 with a cell.

**How it showed.** A page was told that an acknowledged message had expired, and was loaded again at once. That load ended with `isSettled`.

**Cause.** The storage had passed the message, but only a record told of the loss, and none had been stored yet.

**Fix.** The storage notes the loss first. Each later load gets the `error` too.

**Test.** "a reload knows that mail had expired…" in `clients/js/test/truth.test.mjs`.
