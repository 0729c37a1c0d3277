# Receipts from the app, in place of guesses about its reader

**The problem.** `meshline connect` had to know whether its app had a line, and nothing in its input said so. At `61ee3f41` it guessed, in five ways: it read a TCP reader's queue by
`sock_diag`, searched `/proc` for other readers of its socket, watched a socket's queue for other writers, searched its output file for a line after a kill, and used `sendfile` so that
a write recorded itself. Each guess had been added for one bug, and the last two had each caused another. Five known issues were left: two lost a line and called it delivered, and three repeated one.

**Options.**

| option | verdict |
|---|---|
| mend each guess | [the long line's entry](../../bugs/connect/bug-a-long-line-is-taken-for-another-writer.md) shows why not: the cure for that repeat is a loss |
| receipts for every app | exact, but it breaks every app that only reads |
| receipts on request; for the rest, a line in doubt is unread | chosen |
| order a socket's reads and its close by queued `SIGIO` signals | it could be exact for a socket of one's own, but the signals' owner belongs to a descriptor that others share. Not built |

**With receipts** nothing else counts. The library gained `defer_confirmation` and `confirm`, so that other events go on while the app holds a message.
Without those, an app that waits for `acked` of its reply before it gives its receipt would wait for ever.

The first version read its input strictly in order, so a receipt waited behind a `send` that waited for room. With a mailbox of one file, where only a receipt makes room,
a tester had two apps stop each other for good by sending nine long messages each. Receipts now overtake a `send` that waits, and only such a one.

**Without them,** a pipe's test is exact, and stays. A Unix socket's line counts only if its queue has drained and the reader is still there, since a close empties the queue too and
its error can be taken by anyone. `connect` is now woken by each read (edge-triggered `EPOLLOUT`) where it polled every 10 ms, so the time in which a close leaves doubt is that of a wake-up.
A TCP socket shows nothing, and is refused.

**Who writes the line.** The first plan was only to delete the search of a file. That would have made every kill during a write a repeat, and undone a bug that had been mended.
But a process already outlived a kill, to watch the line. Having it *write* the line too makes a kill of `connect` harmless for every kind of output, terminals included, and `sendfile`, the search
and the second copy of the hand-over's logic all go. [The first decision](../call-control/printing-a-message-exactly-once.md) had set that aside, since a kill of both processes still splits the two steps. It does, and that is the price below.

**The price.** Each of these repeats the last message, with the same `stream` and `seq`, and loses none:

| | at `61ee3f41` | now, without receipts |
|---|---|---|
| a Unix socket's reader closes just as it has read a line | repeated only if the socket was shared, or the line long | can be repeated always |
| both processes are killed between a file's write and the end of its sync | found in the file | repeated |
| a reader on TCP, on the same host | worked | needs `--receipts` |

**Tests.** Three in `cli/tests/lab/readers.rs` for receipts, and one for the example. `whoever_dies_…` bounds the price: it allows one repeat after just those two deaths.
The cases `long_line.py`, `read-then-gone`, `tcp-pace`, `tcp-busy` and `bound-reader` now give receipts. `line_not_found.py unreadable` passes as it was.

## Later: TCP within the host works again

Refusing it broke a use that `61ee3f41` had documented, and that guess had never lost a line. The losses were with a reader on another host. `sock_diag` gives the bytes that the reader's socket has had and not read,
and a close does not lower that count. So a line counts when it has arrived, that count is 0, and the socket is still there. If the reader can't be found, `connect` still asks for `--receipts`. `whoever_dies_…` now has a TCP reader, which is allowed no repeat.

A second reader also tried the receipts that overtake, on real processes (`clients/windows.py both-full`): both apps send three windows' worth, answer in the line of each receipt, and hang up behind all that. It held.
