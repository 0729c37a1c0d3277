# On a Unix socket that is also an input, `connect` can repeat a message

Status: open

**Found by** a tester.

**How it showed.** The app read a whole line, and closed within `connect`'s poll of 10 ms. The next run printed it again. TCP holds. It is a cost of [giving receipts only for lines that were read](bug-connect-called-unread-lines-delivered.md).

**Cause.** Any read clears `ECONNRESET`, which is the only sign of unread bytes. So `hand_over` (`connect/src/output.rs`) takes every close of such a socket for a reset.

**Still to try.** This is untried. Where only `connect` reads the socket, have `Input` record `ECONNRESET` when it takes it, for the watcher too.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `clients/readers.py read-then-gone`.
