# In a room, an acknowledged message was lost if its receiver was away as its sender left

Status: mended.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "Call-control messages that the system acknowledges are delivered exactly once and in order" (P5). "A room is one call for each pair of people, each with its own failover and messages"; "`ended {reason}`: this person is out …; the last messages have come" (`docs/use/rooms.md`).

**Trigger.** Plain use, with a backend that does what the table in `rooms.md` says. The mailbox is a cell.
- `rooms.mjs last-word`: Ada's page reloads. Meanwhile Cy sends a message, gets `acked`, and leaves. The backend "removes each entry that has them".
- `rooms.mjs away`: Ada is offline for 75 s, and Bob writes to her. She then enters again, as the manual says.

**Seen.** Cy's call ends `{isSettled: true, unacknowledged: 0}`. Ada never gets the message, or any event about Cy, and her room ends with `ended`. In the second case Ada hears Bob again, and never gets his acknowledged message. Each showed in 2 runs of 2. She gets the message if Cy leaves after her reload, or if she is offline for only 12 s.
In random runs of four phones that enter, leave and restart, such losses came by themselves, in 52 directions of calls over 78 rounds. In each, the receiver's call never ended: it had been killed, or had not joined.

**Cause,** in 0.3.0. `Room.update` (`clients/js/src/room.js`) joins only the calls in today's list, and never a name in `#begun` again. A call's mail can be collected only with that call's credential. The package does not store it, and the manual has the backend delete it at once. Two-party calls have "join again to take the call back"; a room has no such step. `examples/calling` deletes entries in the same way (`Switchboard.hangUp`).
"Nobody collects" in `docs/limits.md` does not cover this: here the receiver is back within seconds, runs the documented code, and has no way to collect.

**Fix.** The package stores each call's credential until the call has ended settled, and a room collects the mail of stored calls that do not run. [The decision](../../decisions/clients/a-room-collects-its-own-mail.md) has the options.
A room's `ended` has `isSettled`. The calling example now joins its call even if that ends before the microphone is ready, which is how it lost a last line of chat.

**Cost.** A credential stays in the browser's storage until its call has settled. In a room, a message to a member who has never joined that call is not acknowledged.

**What failed first.** One stored list under one key lost an entry when three tabs wrote at once. Then a call that was shown twice gave its message to two listeners (seeds 167 and 180).
Six more failures of the histories were the harness's: a killed page's script ran on for one step. A call that ended as `lost` while its room hung up was not tried again (seed 1313).

**Trials.** The final package passed 2,200 fresh seeds, with 63,292 acknowledged messages. Its people have a storage, and come back to a room with others in it.

**Tests.** `clients/js/test/rooms.test.mjs` has stories and random histories. With the package of 0.3.0, it loses an acknowledged message in 28 of its first 30 seeds. Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/rooms.mjs last-word`, `apps/rooms.mjs away`.
