# A named pipe repeated a message after its reader's death

Status: mended

**Found by** a tester.

**How it showed.** A shell kept the pipe open. The app died with a line unread, and its next run read that line and then the same message again.

**Cause.** A named pipe keeps its bytes while any writer has it open.

**Fix.** `connect` takes the line back before it exits. Its watcher does not, since a later run's line could be there by then. So a kill of both can still repeat it.

**Tests.** `a_line_that_its_reader_left_in_a_named_pipe_…` in `printer.rs`, and `clients/reruns.py fifo` among [the findings' cases](../../../tests/outside/findings/README.md).
