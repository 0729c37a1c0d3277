# The event of a hang-up came though the cell had lost earlier messages

Status: mended

**Found by** a tester, in a random load on real processes. 0.2.0 has it too.

**How it showed.** A party had three messages acknowledged, saved a fourth and was killed. All three disks were restored from before that. It resumed and hung up. The other party got only the fourth, and then the event `peer_hung_up`, which says that all have come. Both were told that mail may be lost, and ended unsettled.

**Cause.** A goodbye names only the last message. A gap was noted only where the mailbox showed an expired fragment, and here it showed nothing. The sender can't fill the gap, since its state file keeps no acknowledged message.

**Fix.** A party that has been told that the mailbox may have lost mail can't know that all has come. Its call ends as `peer_hung_up` without the event.

**Cost.** The event is also left out where the doubt was needless. In four stories, with the cell up or down and the receiver present or away, both parties ended at the same times as before. Pages were not examined.

**An attempt that failed.** The first fix also asked for a jump in the messages' numbers. A receiver that restarted forgot the jump, and a tester showed that a sender without state makes none.

**Tests.** `no_event_says_that_all_messages_have_come_…` in the caller's `stores.rs`, and the cases `goodbyes/lost_then_hang_up.py` and `goodbyes/lost_without_a_jump.py stateless`.
