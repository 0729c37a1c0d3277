# Messages come again where their receipts can't be recorded

Status: mended

[The second protocol is gone](../../decisions/call-control/one-protocol-for-every-mailbox.md), and with it what is described as left below. A file that loses its disk is like a cell that does.

**How it showed.** More than [one message](bug-one-message-comes-again.md) came again, each with the identifier that it had before.

| the mailbox | who lost state | what came again |
|---|---|---|
| a full cell, or one file | the receiver | those that it had had, of the messages that waited there |
| a full cell, one file, or none | both; the sender went back to an old copy | all that the copy held as unacknowledged |

**Cause.** Only [a record](../../../docs/use/control.md#the-record) outlasts both parties' disks. Where none could be written, the parties went on without it.

**What was tried.** Waiting for the record in one file, as in a cell. While the file's relay was down, 1 message of 20 was delivered. So the crash of one relay would stop a call's messages, for good if it never returned. The file's disk can go back in any case. That was taken out.

**Fix.** [A full cell now takes records](../mailbox/bug-a-full-cell-took-no-record.md). With one file or none, a party is given an error in place of the repeats:

- A sender that resumes gets `StaleState` if [the other party has lost its state meanwhile](bug-both-parties-lose-their-receipts.md).
- A receiver whose record shows that it has lost its state gets `MayBeRepeat` for what it finds in one file, unless the sender answers or has recorded its goodbye. A file acknowledges nothing, so no acknowledged message is lost by that.

**Cost.** What a sender left in one file before it crashed does not reach a receiver that has restarted, if that has ever lost its state.

**What is left.** In each case, every disk is just as it would be after a harmless history, in which the messages must be delivered. No party can act on a difference that nothing shows.

| messages come again if | the harmless history |
|---|---|
| both parties go back to old copies, with one file or none | both were killed, with their latest state, before the messages left |
| there is no mailbox, the receiver loses its state, and the sender goes back to before it had heard of it | the sender was killed before the other party first joined |
| they wait in one file that has no record of their delivery, the sender is gone, and the receiver goes back to an old copy | the receiver was killed before it had them |
| the same, and the receiver loses its state, but had never written its record; or the file lost that | this is the receiver's first join |
| the same, and the receiver loses its state, but the sender had recorded its goodbye before the file went down | the sender left them, and the receiver was killed before it had them |

A cell prevents all of these.

**Tests.** In `crates/core/caller/tests/stories/promise.rs`: two named `with_one_file_or_no_mailbox_…`, and two named `a_receiver_without_state_…_one_file…`.
Expected to fail: two named `known_issue_…_acknowledged_messages_come_again_if_both_states_go_back`, `…_had_not_heard_of_the_other_party`, `known_issue_a_receiver_with_old_state_…`, `…_that_never_reached_it` and `…_after_their_senders_goodbye`.

**Pages** [no longer run out of records](../pages/bug-a-page-ran-out-of-records.md), even in a full cell, and keep their receipts in one file while that is up. [What is left for them](../pages/bug-a-page-resent-to-a-new-tab.md) has its own entry.
