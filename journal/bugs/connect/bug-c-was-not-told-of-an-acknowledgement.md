# A C app that restarted was never told of an acknowledgement

Status: mended

**Found by** a tester.

**How it showed.** A tester's C app crashed before it took `ACKED`. Its next run got none, and could not ask.

**Cause.** An event counts as told once it is queued, and only Rust could read that count.

**Fix.** `meshline_acked_before` gives it. There is still no such count for `delivered`.

**Test.** `misuse.c` links and calls it. It returns `Checkpoint::acked`, which the caller's stories test.
