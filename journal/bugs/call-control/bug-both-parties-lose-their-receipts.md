# Acknowledged messages came again when both parties lost their state

Status: mended

[The second protocol is gone](../../decisions/call-control/one-protocol-for-every-mailbox.md), and with it what is described as left below. A file that loses its disk is like a cell that does.

**How it showed.** Twenty messages were delivered and acknowledged. Their sender went back to a state from before the receipts, and the receiver lost its own. All twenty came again.
If the state was from before the messages, its app sent them again under new identifiers, and got no error. Pages did the same.
A sender that had kept its state could cause two repeats where one is the limit: it echoed a receipt that it had not saved, or one for an earlier stream whose messages it then stored again (histories 1216 and 1278).

**Cause.** Only the two parties knew of a receipt for a message that went directly.

**Fix.** A sender that keeps state [writes each receipt to its record](../../../docs/use/control.md#the-record) before it tells its app of the acknowledgement. An incarnation that resumes drops what the record says was delivered.
It echoes a receipt only once that is saved, or recorded if it is for an earlier stream. A page writes a record to its log. The history test now checks the limit of one, and no longer excuses a repeat because the sender once had old state.

**Cost.** With a state file, and in a page: a write for each message or burst, and its round trip before the acknowledgement. In the library the next message also waits for the sender's sync. A party without a state file pays nothing.

**A second fix.** Messages that were delivered, and not yet acknowledged, still came again: those of one write's time, or of a whole outage. No disk that is left has their receipts, but the sender can learn that the receiver has lost its state.
Its checkpoint names the other party's first incarnation. When it resumes, what it carried over waits until the other party has answered. If that is of another lineage, the sender [gets `StaleState`](../../../docs/use/control.md#restarts), and sends nothing.
Nothing waits for the store that did not before. The history test excuses fewer repeats, and allows that error to a party that kept its state only as the next paragraph says. `parties_that_keep_their_state_skip_nothing` holds two that are only killed to every message.

**Its cost.** A sender that was only killed gets the same error, if the other party lost its state meanwhile and more than one message was unacknowledged. Without a cell it gets it however few there were, since its app may send again what was acknowledged.
It must then join without its state. What was carried over takes one more round trip, and is not stored while the other party is away. Notes of a party that has resumed have up to 3 more bytes.

**A third fix.** They still came again if both parties went back to old copies, or if the sender hung up before the other returned. With a cell, [a burst now waits for the record of each receipt](bug-repeats-around-a-hang-up.md).
That replaces the second fix there, and its error. It had once been left out for its cost in time, but a repeat is worse.

**What is left.** [With one file or no mailbox](bug-receipts-that-can-not-be-recorded.md), messages still come again if both parties go back to old copies, and the second fix still has its cost.
Take two histories. In one, twenty messages are saved, and both parties are killed before any leaves. In the other, all are delivered, and both disks go back to that moment.
Every disk is then the same, bit for bit. To send repeats them in the second, and not to send loses them in the first, after mere kills. There is no record to wait for that can't go back too.
What an app itself sends again is a new message, and only acknowledged ones are guarded against that.

**Tests.** In `crates/core/caller/tests/stories/promise.rs`: `acknowledged_messages_do_not_come_again_…`, `what_is_sent_again_…_that_has_lost_its_own`, `a_sender_that_is_killed_as_it_saves_a_receipt_…`, `…_do_not_come_again_to_a_party_without_state` and `messages_go_on_after_both_parties_were_killed_…`.
In `clients/js/test/control.test.mjs`: "acknowledged messages do not come again…", "a long call leaves all…" and those of [the pages' own entry](../pages/bug-a-page-resent-to-a-new-tab.md).
Expected to fail, in `promise.rs`: `known_issue_without_a_mailbox_acknowledged_messages_come_again_if_both_states_go_back` and the test before it,
and `known_issue_without_a_cell_a_sender_that_was_only_killed_is_refused_if_its_receiver_lost_its_state`.
