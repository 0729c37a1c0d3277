# A line comes again if a Unix socket's reader closes as soon as it has read it

Status: no fix is possible

**How it shows.** Found by a tester, who ran the outside check's stories as they were before `f1937e22`. `connect --state` prints to a Unix socket, and is killed. The app reads what is left and closes at once.
The next run sometimes prints the last message again: 3 times and once in two runs of `cut_lines`, and 5 times in one of `slow_readers`. A reader that closed 0.5 s later got none of 246 twice.

**Cause.** A close empties a socket's queue as a read does, so the line is in doubt, and `connect` repeats it rather than lose it.

**Tried.** Nothing new. [The options](../../decisions/clients/receipts-from-the-app.md) include one that was not built. A pipe leaves no such doubt.

**Test.** `tests/outside/findings/endings/plain_readers.py closing`, which is a race.

**Closed** as a true limit: [repeats](../../decisions/testing/twelve-limits.md#repeats).
