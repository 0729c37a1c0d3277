# After a hang-up, `send` gave the same number twice

Status: mended

**Found by** a tester, from the code.

**How it showed.** A page sent a message after its hang-up, and was reloaded. The next message got the same number, and `unacknowledged` left the first out.

**Cause.** Such messages are dropped, and were counted only in memory.

**Fix.** The storage counts them.

**Test.** "what is sent after a hang-up keeps its numbers…" in `clients/js/test/truth.test.mjs`.
