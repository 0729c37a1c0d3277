# Two replaced incarnations went on talking to each other

Status: partly mended

**How it showed.** In the random histories, both parties were paused and replaced, and both old incarnations woke. They heard each other, so neither asked the mailbox. Their messages were acknowledged by receipts, and overtook those that a replacement had stored. Nothing was lost. One replaced sender is enough, if the receiver never heard its replacement.

**Cause.** An incarnation learns that it is superseded from a note or a fetch. Here no note knew, and there was no reason to fetch.

**Fix.** An incarnation whose process was paused for over 1.5 s sends and takes no message until it has read its record. One that had no edge for over 1 s sends none.
A web page had the same bug, and now sends none after 2 s without a turn or a socket.

**Still open.** One whose pause or cut was shorter does not check. The random histories show that with the seeds 52101 and 88608. Nor does one that stays in touch with the other party while its replacement reaches only the mailbox.
An answer that waited in the socket through the pause also counts as the check. Closing all of that takes a lease from the mailbox, which a takeover waits out. Every call would then have to ask the mailbox before
it sends, and would have no messages while the store is down. That was not tried.

**Cost.** A fetch after each pause or cut. While the store is down, a party that was paused has no messages, and one that was cut off sends none.

**Test.** `a_sender_that_wakes_does_not_overtake_…`, `a_sender_that_was_cut_off_…`, `two_replaced_incarnations_that_wake_together_…` and `known_issue_two_replaced_incarnations_that_noticed_no_pause_…` in `crates/core/caller/tests/stories/promise.rs`.
"a tab that was out of reach…" and `known_issue_a_tab_that_noticed_no_outage_…` in `clients/js/test/control.test.mjs`.
