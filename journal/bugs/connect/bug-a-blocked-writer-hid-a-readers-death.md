# Another writer hid that `connect`'s reader had died with a line unread

Status: mended, by [receipts, and one rule for readers without](../../decisions/clients/receipts-from-the-app.md): any close leaves a line in doubt

**Found by** a tester.

**How it showed.** A wrapper logged to the Unix socket that `connect` printed to. The app hung with a message unread, the socket filled, and the app was killed. In 3 runs of 4 the message was called delivered, and never came again.

**Cause.** A reader's death empties the queue, and `ECONNRESET` is the only sign that bytes were left. The blocked writer woke and took that error.

**Fix.** Once another writer has been seen behind a line, any close counts as a reset. It is seen when the queue grows, or is half full at the first look.

**Cost.** A reader that reads such a line and closes within 10 ms gets it again.

**What is left.** A writer that is never seen: all its writes and the reader's death fall between two looks, which are 10 ms apart unless `connect` is paused.
The kernel keeps no other sign. To count every close as a reset would end this, but would repeat the last message of [every app that exits upon it](bug-a-shared-socket-hides-its-readers-death.md), so that was not done. A pipe, or a socket of its own, has neither fault.

**Tests.** `an_unread_line_does_not_count_as_read_though_…` in `printer.rs`, and `endings/blocked_writer.py` among [the findings' cases](../../../tests/outside/findings/README.md).
Expected to fail: `known_issue_a_writer_that_was_never_seen_hides_a_reset`.
