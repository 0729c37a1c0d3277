# A second Firefox tab waited for its handshake at the wrong edge

Status: mended

**Found by** a tester. No release has it.

**How it showed.** A party in Firefox joined from a second tab. If the other party had a data channel, or the new tab's network changed, both were silent for 24 to 31 s.

**Cause.** The earlier connection had moved the party to another edge, where the other party's handshake then went. The new one waited for that, and so sent nothing that would move it back.
A page goes to a relay that says that it is the edge. But it had sockets to only three relays, and that was not among them.

**Fix** (`clients/js/src/failover.js`). If no handshake has come for 0.4 s, and its own relay is not the edge, it asks all of its credential's.

**Cost.** Up to four more sockets, until the edge is found. The tester's stories now take 1.6 s, and one with a new network between two Firefoxes 4.6 s. A reload with a new network took 8 s, and takes 1.6 s.

**Test.** "a page that waits for a handshake finds its party's edge…" in `clients/js/test/transport.test.mjs`.
