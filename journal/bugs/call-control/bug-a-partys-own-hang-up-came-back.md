# A party's own hang-up came back as the other's, or is forgotten

Status: mended

**Found by** a tester.

**How it showed.** A hung up, and was run again without state. It printed `peer_hung_up` if B's note came before its own record, and ended so if the cell had been down at the hang-up.

**Cause.** Only a record said that a goodbye was an answer, and only its own party read that.

**Fix.** Fragments and notes say so too. A run that learns of an answer takes its party to have hung up.

**A second fix.** If the cell was down throughout both parties' linger, and neither kept a state, two later runs were admitted as a new call.
Now an edge keeps a party's unanswered goodbye for two hours, if both parties have hung up, and puts it ahead of that party's next requests (`edge/src/goodbyes.rs`). It is a compare-and-swap, so it replaces no later record.

**Cost, and limit.** About 600 bytes at an edge for each such party. The hang-up is still forgotten if both edges restart too, or neither party returns to its edge. Both first runs had ended unsettled, and no acknowledged message is lost.

**Tests.** `a_party_learns_from_the_answer_…` and the next (the caller's stories), `a_goodbye_that_the_mailbox_missed_…` (the relay's), and `restarts/who_ended.py` among [the findings' cases](../../../tests/outside/findings/README.md).
