# Several messages came again whose receipts no record had

Status: mended. Its cost is a known issue.

**How it showed.** In histories 504983, 516178, 1014414 and 1103906, and split history 56123, a sender went back to an old copy of its state, and its receiver lost its own or went back too.
Two or more messages then came again, where the limit is one. They were acknowledged afterwards. The first two were found around a hang-up, but that was not the cause. Pages did the same.

**Cause.** A sender echoed a receipt as soon as its own disk had it, and that let the receiver take the next message. So a whole burst could be delivered while only the two disks knew of it, and a copy of the state from before still held it all.
[Asking the receiver whether it had kept its state](bug-both-parties-lose-their-receipts.md) could not help if that was away, had no record, or had an old copy.

**Fix.** With a cell, a sender that keeps state echoes a receipt only once its record has it, unless the receipt came before the next message was written. No copy of the state holds both of those.
So of the messages in any copy, at most one was delivered without the record knowing. Pages have the same rule.
The history test no longer excuses any second repeat with a cell. A sender there need no longer ask about the receiver's state, so one that was only killed no longer gets `StaleState` for that, and loses no message.

**Cost.** It falls on pages and on senders with a state file, and only with a cell.

- A burst, and all that is sent behind it, waits while the cell is down. Messages that are sent one by one still get through, and so does a hang-up, up to 2 s later.
- A burst takes a write for each message, besides the round trip. In the stories that is up to 210 ms where it was 145 ms.
- A receiver stays behind a sender of more than one message for each write. With writes of 1 s and two messages a second, 119 of 250 had come when the last was sent, where 249 had before.
- A receiver without state can get one message again where its sender used to be refused. That sender can't tell an old copy of its state from a kill before the receipt came, so the refusal also lost the messages of one that was only killed.

No cheaper rule keeps the limit. If both disks go back, only the store can say how far the receiver came, so a write must end between any two messages of one copy.
The other way is to refuse the sender whenever both parties have restarted, which loses messages after mere kills.

**Tests.** In `crates/core/caller/tests/stories/promise.rs`: `whatever_states_the_parties_are_left_with_…`, `nor_do_more_if_both_states_go_back_…` and three named `at_most_one_…`. The histories are in `histories_that_once_broke_it_hold`.
In `clients/js/test/control.test.mjs`: three named "after a cell was down…".
The cost is shown by `known_issue_a_burst_…`, `known_issue_a_…_stays_behind_…` and `known_issue_a_message_that_was_delivered_while_…`, in both languages. The tests of the pace allow for the write.

At `ce9940c`, 100,000 plain and 100,000 split histories from 2,000,000 held, with no excuse for a second repeat.
