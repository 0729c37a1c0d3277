# An app that resumed from old state sent its messages twice

Status: mended

**How it showed.** A party resumed from a state that knew of 17 messages, when 18 had been delivered. Its app sent the 18th again, as it is told to. The other party got it twice, under two identifiers.
The error came 90 ms after `resumed`. A first fix waited 400 ms for the other party. It failed if that was away, or if the app sent just after the error and before it had read it.

**Cause.** Since [each incarnation has its own stream](bug-old-state-used-numbers-again.md), old state no longer stopped a sender. Only the other party knows of messages that went directly.

**Fix.** What an app sends after resuming stays with it until the other party's cursor has come to the new stream. That receipt names the last message that it ever had from the earlier ones.
The checkpoint says which messages have not left, so further restarts change nothing. A party whose peer has never written a record does not wait.

Old state now always gets `StaleState`, and sends nothing more. `resumed.sent` is still the file's count, and so may be too low, but nothing that is sent on the strength of it can leave.
The record also names the state that it came from, which gives away a copy from before the first stream.

**Cost.** Messages that are sent after resuming wait for one more round trip and one more sync. While the other party is away they are neither stored nor acknowledged, and a hang-up then drops them. A party with old state must join again without it, even if it would have sent only new messages.

**What nobody can know.** If the receiver has lost its state as well, or has never reached the mailbox after `--first-join`, no trace of such a message is left. The receiver is then [one without state](bug-one-message-comes-again.md).

**Test.** `what_is_sent_again_from_old_state_…`, `a_state_from_before_the_first_stream_…` and `what_is_sent_from_the_latest_state_…` in `crates/core/caller/tests/stories/promise.rs`, and `a_sender_that_has_been_told_…` in `control.rs`.
