# On a Unix socket that is also an input, `connect` can repeat a message

Status: mended, and then replaced by [receipts, and one rule for readers without](../../decisions/clients/receipts-from-the-app.md)

**Found by** a tester.

**How it showed.** The app read a whole line, and closed within `connect`'s poll of 10 ms. The next run printed it again. TCP holds. It is a cost of [giving receipts only for lines that were read](bug-connect-called-unread-lines-delivered.md).

**Cause.** Any read clears `ECONNRESET`, which is the only sign of unread bytes. So `hand_over` (`connect/src/output.rs`) takes every close of such a socket for a reset.

**Fix.** `Input` polls first, and never reads a stream that has ended and is empty. So the error stays, for the watcher too. At first it failed on the input that `nohup` gives, which is now an end again (`clients/last_runs.py nohup`).
Another process's read would still clear it, and the kernel keeps no other sign. There a close still counts as a reset, since a repeat is better than a loss.

**Tests.** `on_a_socket_that_is_the_input_too_…` (lab), and `clients/readers.py read-then-gone` among [the findings' cases](../../../tests/outside/findings/README.md).
