# Two replaced incarnations went on talking to each other

Status: partly mended

**How it showed.** In the random histories, both parties were paused and replaced, and both old incarnations woke. They heard each other, so neither asked the mailbox. Their messages were acknowledged by receipts, and overtook those that a replacement had stored. Nothing was lost. One replaced sender is enough, if the receiver never heard its replacement.

**Cause.** An incarnation learns that it is superseded from a note or a fetch. Here no note knew, and there was no reason to fetch.

**Fix.** An incarnation whose process was paused for over 1.5 s sends and takes no message until it has read its record.

**Still open.** One that was paused for less, or only cut off, does not check. It could, whenever it has lost its edge or the other party; then a call would have no messages after any outage while the store is down.
To close the gap wholly, a takeover would also have to wait out the earlier incarnation's lease.

**Cost.** A fetch after each pause. While the store is down, a party that was paused has no messages.

**Test.** `a_sender_that_wakes_does_not_overtake_…`, `two_replaced_incarnations_that_wake_together_…` and `known_issue_two_replaced_incarnations_that_noticed_no_pause_…` in `crates/core/caller/tests/stories/promise.rs`.
