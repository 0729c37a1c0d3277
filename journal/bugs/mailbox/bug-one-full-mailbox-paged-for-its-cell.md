# One party at its quota paged the operator for a cell that was well

Status: mended

**Found by** a tester.

**How it showed.** One ringing party sent 4,200 messages, against a quota of 4,096. `MeshlineMailboxFailing` fired.

**Cause.** `meshline_mailbox_rejected_total` counted every refusal, and that party tried again six times a second.

**Fix.** It counts only puts for which the store has no space. Any party can cause the other refusals by itself.

**Cost.** No metric counts those. A proxy of an earlier version still raises the alert.

**Test.** `a_refusal_that_one_party_has_caused_is_no_failure_of_its_cell` (mailbox).
