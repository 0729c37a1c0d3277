# A page's socket was read at 800 Mbit/s

Status: mended

**Found by** a tester.

**How it showed.** A tester sent empty continuation frames.

**Cause.** Only whole messages were charged.

**Fix.** The bytes are paced too, below the WebSocket, and from the first.

**Tests.** `frames_that_end_no_message_are_paced_too` in `crates/runtime/cli/tests/fleet/pages.rs`.
