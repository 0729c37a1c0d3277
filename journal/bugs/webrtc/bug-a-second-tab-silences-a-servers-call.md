# With `joinServer`, a second tab silences both

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** Neither tab hears anything, and neither is told. With `join` the later one takes over.

**Cause.** The edge keeps to the oldest path that still sends, and the server speaks only to the later tab.

**Tried.** Nothing. A load could name itself on its socket, so that the edge follows the later one.

**Test.** Expected to fail: `pages/join-server.mjs second-tab` and `second-device`.
