# After a move, a vanished client's port is sent its call again, and for pion without end

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "The address of a client that has vanished is sent its call for 0.7 s more, or for ten minutes without ICE" (turn.md).

**Trigger.** A TURN client with ICE vanishes, and another program gets its port. The holder stops sending, as promised. Seconds later the holder is killed.

**Seen.** `vanished.py pion` (clients that ignore unsigned requests): the stream began again, and had not stopped 20 s later, 997 packets at each of 4 ports, in 3 runs of 3. The far end kept sending; a browser would give up after 30 s.
`vanished.py kill` (clients that echo): 30 packets more each. With no move: none.

**Cause.** `Server::adopt` calls `presence.on_heard`, and the record has no absence. `Habits` lacks `has_answered_check`, so `can_probe` stays false at the heir, and such a client is never asked.

**The tester proposed:** Record absence, as ICE's record does with `silence`, and `has_answered_check` with it.

**Fix.** The record has the client's `Attendance`, which is the very value that `Presence` keeps, and is written whenever that changes. It also has whether the client answers its peer's checks, and whether it is told short lifetimes.
The end of a doubt about its address is now written too, so a client that only listens is not left silent by a move.

**Cost.** Five bytes of a record. A client that vanishes just before a move is waited for again, so its address may get 0.7 s more.

**Tests.** `a_client_that_has_vanished_is_sent_nothing_after_a_move_either`, `one_that_is_back_before_the_move_is_sent_its_call`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/vanished.py pion`, `floating/vanished.py kill`.
