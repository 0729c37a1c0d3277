# `connect` printed a message twice into a file that was opened for appending

Status: mended

**How it showed.** `connect --state` was killed while a write was returning, and printed that message again.

**Cause.** `sendfile`, which prints and records in one step, can't append.

**Fix.** The file's size is recorded before the line is written. The next incarnation looks for the line from there on. The file is synced before the receipt. A terminal or a pipe after a power cut can't be read back, so [one message can come again](../call-control/bug-one-message-comes-again.md) there.

**Cost.** One sync for each message that is printed to a file.

**Test.** `a_line_that_was_appended_but_not_recorded_is_found_in_the_file` in `crates/runtime/connect/src/printer.rs`.
