# A message inside a torn record could pass for the state

Status: mended

**How it showed.** It was found by reading, and then shown by a test. A record of a state file held a message whose bytes were themselves a framed record. The write was torn, and the next start took the message for its state.

**Cause.** After a bad record the next is looked for at every byte, and anyone can work out a checksum. The other party chooses what its messages hold.

**Fix.** Each file begins with a random key, and its records' checksums depend on it.

**Cost.** The format has changed: an earlier version refuses a new file. A file that an earlier version began is still used, and has no key until its call ends.

**Tests.** `a_message_that_looks_like_a_record_is_not_taken_for_one` and `a_file_without_a_key_is_still_used`, in `crates/runtime/sdk/src/state_file.rs`.
