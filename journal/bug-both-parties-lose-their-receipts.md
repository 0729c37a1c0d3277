# Acknowledged messages came again when both parties lost their state

Status: partly mended

**How it showed.** Twenty messages were delivered and acknowledged. Their sender went back to a state from before the receipts, and the receiver lost its own. All twenty came again.
If the state was from before the messages, its app sent them again under new identifiers, and got no error. Pages did the same.
A sender that had kept its state could cause two repeats where one is the limit: it echoed a receipt that it had not saved, or one for an earlier stream whose messages it then stored again (histories 1216 and 1278).

**Cause.** Only the two parties knew of a receipt for a message that went directly.

**Fix.** A sender that keeps state [writes each receipt to its record](../docs/control.md#receipts-are-recorded) before it tells its app of the acknowledgement. An incarnation that resumes drops what the record says was delivered.
It echoes a receipt only once that is saved, or recorded if it is for an earlier stream. A page writes a record to its log. The history test now checks the limit of one, and no longer excuses a repeat because the sender once had old state.

**Cost.** With a state file, and in a page: a write for each message or burst, and its round trip before the acknowledgement. In the library the next message also waits for the sender's sync. A party without a state file pays nothing.

**What is left.** Messages that were delivered, and not yet acknowledged, come again if the sender goes back to an older state *and* the receiver loses its latest. That is one write's time, or as long as the store is down. No disk that is left knows of them.
The same holds where there is no record to write: with one file or no mailbox, while the cell is full, and once a page's log has 2,048 records, since those count against its quota. [Those have an entry of their own](bug-receipts-that-can-not-be-recorded.md).

**What was tried.** Echoing only recorded receipts closes the first case. But then a sender with a state file, and every page, delivers one message and no more while the store is down. With writes that took 1 s, 73 of 250 messages came in two minutes.
That breaks every such call in every outage, to prevent a repeat that takes an outage and two lost disks, so it was taken out. The only other way is to drop what was carried over whenever both parties have restarted, since neither can prove that its state is the latest. That loses messages after a mere kill.

**Tests.** In `crates/core/caller/tests/stories/promise.rs`: `acknowledged_messages_do_not_come_again_…`, `what_is_sent_again_…_that_has_lost_its_own`, `a_sender_that_is_killed_as_it_saves_a_receipt_…` and `known_issue_messages_that_were_delivered_while_the_store_was_down_…`.
In `clients/js/test/control.test.mjs`: "acknowledged messages do not come again…", "a long call leaves half…" and a known issue of the same name.
