# A former state file was given up too early

Status: mended. It came with [reading those files](bug-parties-of-two-versions.md).

**How it showed.** In a story, a receiver had had two streams from the library of `84367a9`, and was upgraded with its state file. It got `StaleState`, and joined without the file, as the runbook says.
It was then handed a message of the second stream again, and never got the acknowledged one that it lacked.

**Cause.** It was told as soon as the record had its place in the first stream. Only the file knew how far it had come in the second.

**Fix** (`has_recorded_former` in `mail.rs`). It is told only once it has come to the last of those streams in the mailbox.

**Cost.** `StaleState` comes a few fetches later, and after the messages of the earlier streams.

**Test.** `a_former_state_is_not_given_up_before_its_last_stream_is_passed`, in `crates/core/caller/tests/stories/versions.rs`.
