# Messages come again where their receipts can't be recorded

Status: open

**How it shows.** More than [one message](bug-one-message-comes-again.md) comes again, each with the identifier that it had before.

| the mailbox | who loses state | what comes again |
|---|---|---|
| a full cell, or one file | the receiver | those that it has had, of the messages that wait there |
| a full cell, one file, or none | both; the sender goes back to an old copy | all that the copy holds as unacknowledged |
| a page's log with 2,048 records | the same | the same |

**Cause.** Only [a record](../docs/control.md#receipts-are-recorded) outlasts both parties' disks. Where none can be written, the parties go on without it. A page stops at 2,048, so that half of its quota is left for messages.

**What is left to try.** None of these has been tried.

- **A replaceable record for pages,** as the library has. It would end the limit of 2,048 at no cost. But a party's record changes who may put, so the store needs a second kind, and the page's socket a new message.
- **Wait for a full cell,** as for one that is down. That leaves [the case of an outage](bug-both-parties-lose-their-receipts.md). A receiver that waits may see its mail expire, which is worse than a repeat.
- **Wait for the record in one file.** Delivery would stop while its one relay is down, and its disk can still go back.

Without a mailbox, no disk is left that knows of the receipts. The sender could only drop what it carried over whenever both parties have restarted, which loses unacknowledged messages after a mere kill.

**Tests.** All are expected to fail. In `crates/core/caller/tests/stories/promise.rs`: three named `known_issue_…acknowledged…_come_again_if_both_parties_forget`, and two named `known_issue_a_receiver_without_state_is_given_again_…`.
In `clients/js/test/control.test.mjs`: three named `known_issue_…acknowledged…_come_again_if_both_pages_forget`, and `known_issue_a_page_without_state_is_handed_again_…`.
