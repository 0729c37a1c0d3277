# A shared output, or a named pipe, can repeat the last message

Status: open

**Found by** a tester.

**How it showed.** Three ways, each in 4 runs of 4, with `--state`. The app read a message, and died before it read another program's line behind it. One of two runs that shared a Unix socket was killed. A run was killed with its line in a named pipe, and then the reader died.

**Cause.** A queue shows only whether it is empty, and a line counts as unread until it is. A socket can't be opened again, so [its turn](bug-two-runs-shared-a-pipe.md) ends with a kill. The watcher takes no line back.

**Fix.** None has been tried. A run could count its line as read if it is not among those that are left, but a line that another writer had cut in two would then be lost. A lock on a file could stand for a socket's. The next run could take a line back.

**Tests.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): the three of `endings/shared_outputs.py`.
