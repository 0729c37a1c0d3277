# A page whose clock was behind had to join three times

Status: mended

**Found by** a tester.

**How it showed.** A tester's app sent a message as it joined, from a browser whose clock was behind.

**Cause.** The first load yielded, and left that message in the storage. The second dropped it, and so ended as `superseded` too.

**Fix.** A load that yields before it could send anything drops its own messages.

**Tests.** "a page whose clock is behind need join only once more…" in `clients/js/test/control.test.mjs`.
