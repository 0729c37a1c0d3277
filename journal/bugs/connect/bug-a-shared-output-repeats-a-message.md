# A shared output, or a named pipe, could repeat the last message

Status: mended, by [receipts, and one rule for readers without](../../decisions/clients/receipts-from-the-app.md). Without receipts the repeat on a shared socket stays

**Found by** a tester.

**How it showed.** Three ways, each in 4 runs of 4, with `--state`. The app read a message, and died before it read another program's line behind it. One of two runs that shared a Unix socket was killed. A run was killed with its line in a named pipe, and then the reader died.

**Cause.** A line counted as unread until its queue was empty. A socket can't be opened again, so [its turn](bug-two-runs-shared-a-pipe.md) ends with a kill. The watcher took no line back.

**Fix** (`unread.rs`). A line in a pipe or a Unix socket is read once the queue has fallen by as much as it held when the line was written. If a pipe's reader dies first, what it left is copied, and shows whether any of the line is there.
That is asked only of a line that went in one write, since another program could have cut any other in two. The watcher shares the count and the line, so it does the same, and takes the line back.
One app in 8 still had a repeat on a socket, probably since the other run printed just as the line was read. So the watcher takes that turn again as soon as it is free.

**What is left.** A socket's queue can't be looked into, and is emptied when its reader dies. So if another program writes within the same 10 ms in which the line is read, or the reader dies within them, the line comes again unless that program's is read too.
Nothing then tells it from a line that was not read. A TCP socket's line always waits for an empty queue: the kernel gives that length without a lock, and a false fall would lose a message.

**Tests.** `a_line_among_those_of_others_…`, `a_line_in_a_socket_counts_as_read_…` and `the_rest_of_a_line_is_taken_back_…` in `printer.rs`, and `endings/shared_outputs.py` among [the findings' cases](../../../tests/outside/findings/README.md).
Expected to fail: `known_issue_a_write_to_a_socket_hides_that_a_line_was_read`.
