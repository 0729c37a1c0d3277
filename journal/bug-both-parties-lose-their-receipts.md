# Acknowledged messages came again when both parties lost their state

Status: partly mended

**How it showed.** Twenty messages were delivered and acknowledged. Their sender went back to a state from before the receipts, and the receiver lost its own. All twenty came again.
If the state was from before the messages, its app sent them again under new identifiers, and got no error. Pages did the same.
A sender that had kept its state could cause two repeats where one is the limit: it echoed a receipt that it had not saved, or one for an earlier stream whose messages it then stored again (histories 1216 and 1278).

**Cause.** Only the two parties knew of a receipt for a message that went directly.

**Fix.** A sender that keeps state [writes each receipt to its record](../docs/control.md#receipts-are-recorded) before it tells its app of the acknowledgement. An incarnation that resumes drops what the record says was delivered.
It echoes a receipt only once that is saved, or recorded if it is for an earlier stream. A page writes a record to its log. The history test now checks the limit of one, and no longer excuses a repeat because the sender once had old state.

**Cost.** With a state file, and in a page: a write for each message or burst, and its round trip before the acknowledgement. In the library the next message also waits for the sender's sync. A party without a state file pays nothing.

**A second fix.** Messages that were delivered, and not yet acknowledged, still came again: those of one write's time, or of a whole outage. No disk that is left has their receipts, but the sender can learn that the receiver has lost its state.
Its checkpoint names the other party's first incarnation. When it resumes, what it carried over waits until the other party has answered. If that is of another lineage, the sender [gets `StaleState`](../docs/control.md#restarts), and sends nothing.
Nothing waits for the store that did not before. The history test excuses fewer repeats, and allows that error to a party that kept its state only as the next paragraph says. `parties_that_keep_their_state_skip_nothing` holds two that are only killed to every message.

**Its cost.** A sender that was only killed gets the same error, if the other party lost its state meanwhile and more than one message was unacknowledged. Without a cell it gets it however few there were, since its app may send again what was acknowledged.
It must then join without its state. What was carried over takes one more round trip, and is not stored while the other party is away. Notes of a party that has resumed have up to 3 more bytes.

**What is left.** They still come again if both parties go back to old copies. Take two histories in an outage. In one, twenty messages are saved, and both parties are killed before any leaves. In the other, all are delivered, and both disks go back to that moment.
Both disks and the store are then the same, bit for bit. To send repeats them in the second, and not to send loses them in the first, where a party with its latest state is promised that a kill skips nothing. So no fix keeps both promises, unless messages stop in every outage.
The same holds if the receiver's copy is from an earlier incarnation, so that it is told `StaleState`: `a_sender_that_was_only_killed_…` compares the disks. Refusing the sender then was tried. It stopped the repeats of split history 56123 and of `known_issue_unrecorded_messages_come_again_…`, but a sender with its latest state lost all twenty messages, so it was left out.
For the reason above, a sender that hangs up while the other party is away stores what it carried over: it can't know that the other will return without state. What an app itself sends again is a new message, and only acknowledged ones are guarded against that.
[With one file or no mailbox](bug-receipts-that-can-not-be-recorded.md), this holds for acknowledged messages too.

**What was tried.** Echoing only recorded receipts closes that case. But then a sender with a state file, and every page, delivers one message and no more while the store is down. With writes that took 1 s, 73 of 250 messages came in two minutes.
That breaks every such call in every outage, to prevent a repeat that takes an outage and two lost disks, so it was taken out.

**Tests.** In `crates/core/caller/tests/stories/promise.rs`: `acknowledged_messages_do_not_come_again_…`, `what_is_sent_again_…_that_has_lost_its_own`, `a_sender_that_is_killed_as_it_saves_a_receipt_…`, `…_do_not_come_again_to_a_party_without_state` and `messages_go_on_after_both_parties_were_killed_…`.
Expected to fail: `known_issue_messages_that_were_delivered_while_the_store_was_down_…` and `known_issue_they_come_again_…`.
In `clients/js/test/control.test.mjs`: "acknowledged messages do not come again…", "a long call leaves all…" and those of [the pages' own entry](bug-a-page-resent-to-a-new-tab.md).
