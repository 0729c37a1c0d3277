# A message came again after its receiver had ended settled

Status: mended

**How it showed.** In split histories 648402 and 683245, a receiver was handed a stored message and ended `settled`. A later incarnation, started without the latest state, was handed it again.

**Cause.** The receiver had recorded its goodbye and fetched everything. The cell went down before the record had its last message. A party waits for that write before it leaves, but only for its `linger`.
When that ran out, `settled` asked only whether the party had every message, and not whether the mailbox knew it.

**Fix.** With a cell, a party is settled only if its record names the last message that it dealt with. The history test now allows no repeat after a settled end, even of a message that came directly.
A page already waited for that record.

**Cost.** Such a party ends unsettled, and `connect` exits with 1. Joining again settles it, and repeats nothing if the state was kept.

**A second cause.** In split histories 1208406, 1357999 and 1453723 a party had found itself settled, and waited only for its edge to confirm its last note. A message came in that moment, and was handed over with no time left to record it.
A party now takes no message from then on. Such a message is not acknowledged.

**Tests.** `a_party_ends_settled_only_if_…` and `a_party_that_is_settled_takes_no_message_…` in `crates/core/caller/tests/stories/promise.rs`, and the five histories in `histories_that_once_broke_it_hold`.
