# After a move, a vanished client's port is sent its call again, and for pion without end

Status: open.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "The address of a client that has vanished is sent its call for 0.7 s more, or for ten minutes without ICE" (turn.md).

**Trigger.** A TURN client with ICE vanishes, and another program gets its port. The holder stops sending, as promised. Seconds later the holder is killed.

**Seen.** `vanished.py pion` (clients that ignore unsigned requests): the stream began again, and had not stopped 20 s later, 997 packets at each of 4 ports, in 3 runs of 3. The far end kept sending; a browser would give up after 30 s.
`vanished.py kill` (clients that echo): 30 packets more each. With no move: none.

**Cause.** `Server::adopt` calls `presence.on_heard`, and the record has no absence. `Habits` lacks `has_answered_check`, so `can_probe` stays false at the heir, and such a client is never asked.

**Proposed fix.** Record absence, as ICE's record does with `silence`, and `has_answered_check` with it.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/vanished.py pion`, `floating/vanished.py kill`.
