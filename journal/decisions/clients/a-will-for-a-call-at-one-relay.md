# A will for a TURN call that has both ends at one relay

A TURN call keeps its place through an ICE restart because [an end of the old pair yields it](a-turn-call-keeps-its-place.md). If one relay had both ends and has died, none is left.
A tester [saw three such calls silent for 25 s](../../bugs/turn/bug-a-restart-lost-its-place-when-one-server-had-both-ends.md) while three new ones got in. With coturn's recipe, which gives all who are near the same relays, that is the usual call within a site.

Only the last design was built. The others were judged by reading.

| design | for | against |
|---|---|---|
| Rank a restart above new calls | no state and no message | The only sign of a restart is that it begins without a handshake. Any credential can send that, and could then take the room that admitted calls rely on |
| The sibling resumes the call by its ticket, as an heir does | holds the reservation for as long as it waits | Every such call needs tickets and a standby. A call that had just ended would be resumed, and recorded as hit by the failure |
| The leader keeps owners and streams | one place | It has only sums for each edge, and may be the relay that dies |
| A will for every TURN call | also covers a party that moves to another site | It needs the route, and a late restart would overbook a link |
| **A will for calls at one relay** | The route is the site itself. Nothing happens until a claim fits, and the sibling has seen the relay fail | The ledger frees the room after about 4 s, so a later restart overbooks the site by its own call |

A will is soft state, sent every 5 s and good for 15. It is never withdrawn: one of a call that has ended can be used only by the same two users, with the same stream, within 15 s, and only if that relay then dies.
