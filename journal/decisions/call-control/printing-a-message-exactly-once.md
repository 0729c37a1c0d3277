# Printing a message exactly once

**The problem.** `meshline connect --state` prints each control message and records that it has. A kill between the two would repeat the message.
`sendfile` does both in one system call, since it writes its progress to memory that can be a mapped file (`sdk/printer.rs`). The price is that each
line takes a whole page of a pipe, and Linux lets a pipe grow only to 256 pages. Plain writes would fit 64 KiB.

What should happen when the reader is further behind than that?

| option | verdict |
|---|---|
| fall back on plain writes | the first version. A kill can then repeat a message, which breaks the third promise |
| keep the rest in a file, and print it later | the sender is told `delivered` for what the app may never be given, and a power cut leaves a torn file to recover. Not built |
| leave the writing to a process that a kill misses | killing a whole container still splits the two steps. Not built |
| wait for the reader | chosen. It costs time, and never a right answer |

**The tests.** The first version's test printed 498 lines into a pipe that nobody read. Only the plain writes could pass it, so it went with them.
What it was for, that a slow reader holds nobody up, is now asked of the whole program (`cli/tests/lab/connect.rs`). With 600 messages unread,
all 600 are acknowledged to their sender, and audio flows both ways. Both parties are then killed, and the receiver's next life prints the rest, each once.

**What is given up.** Beyond 256 unread messages, the acknowledgements come from the mailbox. In a fleet without one they wait for the reader too.

**Since then.** A line in a pipe [no longer counts as delivered](../../bugs/connect/bug-connect-called-unread-lines-delivered.md), so a pipe holds one message at a time.
