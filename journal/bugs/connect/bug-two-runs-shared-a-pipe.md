# Two runs of `connect` that shared a pipe lost a message

Status: mended

**Found by** a tester.

**How it showed.** One app read two calls from one pipe. It read the first call's message and died. The second's was called delivered, and never printed again, in 7 apps of 32. The first's could be printed twice.

**Cause.** A pipe shows only whether all of it has been read. The first run took its line for unread, and emptied the pipe, which was [a fix](bug-connect-called-unread-lines-delivered.md) for named pipes. The second then took its own for read.

**Fix.** Runs take turns, by a lock on the pipe or socket, which is held until the line has been read. No run takes back more than its own line.
A second tester showed two repeats that this left or brought: another writer's line kept a run from taking back its own, and the lock ended with a kill. A run now takes its line out from among the others, and on a pipe its watcher keeps the lock.

**Cost.** Calls that share a reader wait for each other's messages, and for a run that is stopped in its turn.

**Tests.** `no_other_run_gets_a_turn_at_a_pipe_until_its_line_has_been_read`. Among [the findings' cases](../../../tests/outside/findings/README.md): `endings/shared_pipe.py` and `endings/pipes.py`.
