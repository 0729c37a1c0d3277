# On a Unix socket that is also read, `connect` can lose or repeat a message

Status: open

**Found by** a tester.

**How it showed.** One socket served `FILTER | meshline connect --state`. The app died with a line unread, which was called delivered and skipped. Where `connect` itself read that socket, a line that the app had read just before it closed came again. TCP holds.

**Cause.** A read clears `ECONNRESET`. `Output::new` (`connect/src/output.rs`) therefore heeds `POLLHUP`, but only if its own input is that socket, and a clean close shows that too.

**Still to try.** This is untried. Never trust a missing `POLLERR`. Have `Input` record `ECONNRESET` when it takes it, for the watcher too.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `clients/readers.py filtered` and `clients/readers.py read-then-gone`.
