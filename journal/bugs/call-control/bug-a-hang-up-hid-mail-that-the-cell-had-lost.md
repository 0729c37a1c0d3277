# The event of a hang-up came though the cell had lost earlier messages

Status: partly mended

**Found by** a tester, in a random load on real processes. 0.2.0 has it too.

**How it showed.** A party had three messages acknowledged, saved a fourth and was killed. All three disks were restored from before that. It resumed and hung up. The other party got only the fourth, and then the event `peer_hung_up`, which says that all have come. Both were told that mail may be lost, and ended unsettled.

**Cause.** A goodbye names only the last message. A gap was noted only where the mailbox showed an expired fragment, and here it showed nothing. The sender can't fill the gap, since its state file keeps no acknowledged message.

**Fix.** A receiver notes that a message's number has passed over one that it never had. If the mailbox may have lost mail too, the call ends as `peer_hung_up` without the event.

**Cost.** The event is also left out if an earlier run of the receiver had those messages, and the loss took its record.

**What is left.** Only memory knows of the jump, so a receiver that restarts before the goodbye still gets the event. The cursor's own gap would outlast a restart, but it reports the messages as expired, which they are not, and holds back all later receipts. Pages were not examined.

**Tests.** `no_event_says_that_all_messages_have_come_…` in the caller's `stores.rs` fails without the fix, and `known_issue_one_does_if_the_receiver_has_restarted_since` shows the rest. The case is `goodbyes/lost_then_hang_up.py`.
