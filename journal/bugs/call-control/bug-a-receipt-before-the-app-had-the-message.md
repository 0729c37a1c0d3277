# A receipt was given before the app had the message

Status: mended

**How it showed.** A receiver without a state file, whose reader was behind, was killed and joined again. The sender had been told `delivered` for 150 messages. 102 never came, and the call ended `settled`.

**Cause.** Without a state file, the cursor moved when the event was queued.

**Fix.** The library's cursor moves only when the app asks for the next event, with or without a file. With one, the file is also synced before the next message is handed over.

**Cost.** A slow app holds its sender's receipts up, so more goes through the mailbox. With a state file, one sync for each message.

**Test.** `without_a_state_file_no_message_is_receipted_before_the_app_has_dealt_with_it` in `crates/runtime/sdk/tests/calls.rs`. No test cuts the power.
