# A user who has closed her tab can't rejoin an SFU with one port

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** The backend gives the sidecar's party a new connection. It stays `seeking_server`, unless the party was deleted first.

**Cause.** The party keeps its port. pion sorts packets by their source, and gives the new connection's checks to the old one, which it has not closed.

**Fix** (`crates/core/sidecar/src/party.rs`). If a new connection lists an address of the one before it, and neither answers nor checks for 0.5 s, the party takes another port. The server learns of that from the checks, as a peer-reflexive candidate. The old port goes into quarantine.

To move at once would break a server with full ICE that has already nominated the old port.

**Cost.** Such a takeover takes 0.5 s longer than one after a `DELETE`. The old port stays open while the old connection sends to it. A sidecar that restarts within that half second forgets to move, and the page must join once more.

**Tests.** `a_new_connection_that_does_not_answer_the_old_ones_port_is_checked_from_another`, and `pages/join-server.mjs reopen` among [the findings' cases](../../../tests/outside/findings/README.md).
