# A party's own hang-up came back as the other's, or is forgotten

Status: partly mended

**Found by** a tester.

**How it showed.** A hung up, and was run again without state. It printed `peer_hung_up` if B's note came before its own record, and ended so if the cell had been down at the hang-up.

**Cause.** Only a record said that a goodbye was an answer, and only its own party read that.

**Fix.** Fragments and notes say so too. A run that learns of an answer takes its party to have hung up.

**What is left.** If the cell is down throughout both parties' linger, and neither keeps a state, nothing that lasts has the hang-up. Two later runs are then admitted, as a new call with that name. Both first runs had ended unsettled, and no acknowledged message is lost. The edges could hold a goodbye against a token, which was not tried.

**Tests.** `a_party_learns_from_the_answer_…` and the next (the caller's stories), and `restarts/who_ended.py recorded` and `own` among [the findings' cases](../../../tests/outside/findings/README.md). Expected to fail: its case `neither`.
