# `connect` is slow and busy when it prints to TCP

Status: mended

**Found by** a tester.

**How it showed.** 200 echoes took 18 to 31 s, where they had taken 1.5 s. While one line waited, `connect` used 41% of a core on a busy machine, and 5% in later runs.

**Cause.** `waits_on_this_host` (`connect/src/output.rs`) reads all of `/proc/net/tcp` and `tcp6` at each look.

**Fix.** One `sock_diag` query for that very socket (`tcp.rs`). It matches addresses too, and a reader's socket that has gone counts as a reset.
That left 45 ms for each message, for delayed acknowledgements. So the two sockets' counts of bytes are compared too, and the output has `TCP_NODELAY`. A reader that is bound to a device is looked for under each (`clients/last_runs.py bound-reader`).

**Tests.** `it_finds_what_a_reader_has_left_…` there, and `clients/readers.py tcp-pace` among [the findings' cases](../../../tests/outside/findings/README.md).
