# A page's hang-up overtook the messages before it

Status: mended

**Found by** a tester.

**How it showed.** A tester sent four messages and hung up, with no fault. The other page got two, and ended settled.

**Cause.** The goodbye was acted on as it arrived, while earlier messages waited for their turn. Nothing that decided the end looked at those.

**Fix.** Media still stops at once. But a page is not settled until the goodbye has had its turn, the sender's log is closed and collected, or the sender has gone and nothing waits. It stores its own hang-up only then, so that the mailbox can acknowledge those messages. If the sender has gone, a summary stands in for its echo.

**Tests.** "the messages before a hang-up…", "last words that wait…" and "nor are those of a page that goes…" in `clients/js/test/ending.test.mjs`.
