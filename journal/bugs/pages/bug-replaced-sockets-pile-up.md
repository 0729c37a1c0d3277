# One call's tokens piled up WebSockets

Status: mended

**How it showed.** After 30 s a relay held 1,364 sockets of one leg, while `meshline_pages` said 1.

**Cause.** A socket learned that it was replaced only from its inbox, which it did not read while a write blocked.

**Fix.** The table holds one end of a channel for each socket, and the whole conversation ends when that is dropped.

**Cost.** None.

**Test.** `a_socket_that_is_not_read_is_closed_when_another_replaces_it`, in `crates/runtime/cli/tests/fleet/pages.rs`.
