# The library reported the other party's denial as its hang-up

Status: mended

**Found by** a tester.

**How it showed.** After `meshline deny --user` in an admitted call, the other party had no `refused`, and ended `peer_hung_up`. Pages ended `refused`.

**Cause.** A party with a ticket ignored any refusal in the other's goodbye.

**Fix.** It now has `refused` just before it ends, and ends with that reason. It still has `peer_hung_up` first, and settles as before: a denial in its own goodbye would say that it can send no more. A later run learns of the denial from the mailbox, so without one, or [with one file](bug-a-second-run-forgets-a-denial.md), it says `peer_hung_up`.

**Tests.** `a_denial_is_not_reported_as_the_other_partys_hang_up` (caller stories), and `endings/denied_peer.py` among [the findings' cases](../../../tests/outside/findings/README.md).
