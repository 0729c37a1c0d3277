# An app that resumed from old state sent its messages twice

Status: partly mended

**How it showed.** A party resumed from a state that knew of 17 messages, when 18 had been delivered. Its app sent the 18th again, as it is told to. The other party got it twice, under two identifiers.
`OldState` came 90 ms after `resumed`.

**Cause.** Since [each incarnation has its own stream](bug-old-state-used-numbers-again.md), old state no longer stopped a sender, and the app had sent before it could be told.

**Fix.** A party that resumes takes over only once it has had a note from the other, or finds it away. If that note, the record or a stored fragment shows the state to be old, and the app has sent meanwhile, those messages stay
here and it gets `StaleState`. An app that has sent nothing gets `OldState`, and may go on.

**Still open.** If the other party is away, nobody else knows of messages that went directly. Waiting for it would leave a party that resumes unable to store anything for one that is away.
And `resumed` itself is printed at once, so its `sent` is still too low.

**Cost.** A party that resumes while the other is away takes over up to 400 ms later. One with old state that sends at once must join again without it, even if its messages were new.

**Test.** `what_is_sent_again_from_old_state_…` and its `known_issue_` twin in `crates/core/caller/tests/stories/promise.rs`, and `a_sender_that_resumes_from_old_state_…` in `control.rs`.

**One more restart** defeated the first fix: what the app had sent again was saved, and the next incarnation took it for its own past. Messages of any incarnation that never had a stream are now given up too.
Test: `what_is_sent_again_from_old_state_is_not_repeated_after_one_more_restart`.
