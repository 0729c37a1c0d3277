# With `joinServer`, a second tab silences both

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** Neither tab hears anything, and neither is told. With `join` the later one takes over.

**Cause.** The edge keeps to the oldest path that still sends, and the server speaks only to the later tab.

**Fix** (`clients/js/src/load.js`). A load gives its name and age in its socket's URL. A relay has one socket for a party, and now closes the earlier one with code 4002 and that name. The older load closes its connection, and tells its app `ended`.
The two may be at different edges, so a load whose handshake has taken 1.5 s in an admitted call dials all of its edges.

**Cost.** Relays and both tabs need this version. The earlier tab gives way only while its scripts run, and only if the two credentials share its edge.

**Tests.** "a second tab takes a server's call over…" in `clients/js/test/changes.mjs`, "a page gives way to a later load…" in `transport.test.mjs`, `a_socket_that_is_replaced_is_told_by_which_load`, and `pages/join-server.mjs second-tab` and `second-device` among [the findings' cases](../../../tests/outside/findings/README.md).
