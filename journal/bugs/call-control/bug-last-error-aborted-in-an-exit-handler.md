# `meshline_last_error` aborted the process in an exit handler

Status: mended

**Found by** a tester.

**How it showed.** A join failed, and an `atexit` handler asked why. The process got SIGABRT.

**Cause.** The text was a thread-local with a destructor, which glibc runs before the exit handlers.

**Fix.** It is a buffer of 2 KiB, which has none. A longer text is cut short.

**Test.** `an_exit_handler_can_ask_why_a_join_failed`, in `crates/runtime/ffi/tests/c.rs`.
