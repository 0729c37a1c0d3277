# With one proxy dead, a page gave up its last messages

Status: mended

**Found by** a tester.

**How it showed.** A tester killed one of two proxies, sent 64 kB and hung up. Half of the pages ended unsettled after 25 s, with one message of four stored.

**Cause.** Each record began with the same proxy, and so took 400 ms. Only messages that were received made an ending page wait longer.

**Fix.** Puts and checks begin with the proxy that answered last. An ending page waits for as long as any message makes progress.

**Tests.** "a page keeps to the proxy that answers" in `clients/js/test/ending.test.mjs`.
