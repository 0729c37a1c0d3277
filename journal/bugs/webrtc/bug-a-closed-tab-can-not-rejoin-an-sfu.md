# A user who has closed her tab can't rejoin an SFU with one port

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** The backend gives the sidecar's party a new connection. It stays `seeking_server`, unless the party was deleted first.

**Cause.** The party keeps its port. pion sorts packets by their source, and gives the new connection's checks to the old one, which it has not closed.

**Tried.** Nothing. A new connection could get a new port, but that is given out before the server's parameters are known.

**Test.** Expected to fail: `pages/join-server.mjs reopen`.
