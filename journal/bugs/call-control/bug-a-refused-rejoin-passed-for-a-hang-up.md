# A refused rejoin ended an admitted call, and passed for a hang-up

Status: mended

**Found by** a tester.

**How it showed.** A restarted without state while B was briefly offline, and was refused. B printed `peer_hung_up`, and exited with 0.

**Cause.** A run without a ticket took any refusal for final, and wrote it as its party's goodbye. A party with a ticket ignored the refusal in a goodbye, and so took it for a hang-up.

**Fix.** If an earlier run has joined, and so has the other party, the call may have been admitted. The run then asks again every 2 s for a minute, unless the other party was refused too. The refusal stands if it is not admitted by then. One that is refused before the mailbox's first answer ends `refused`, but takes its goodbye back, so it may join again. A goodbye with a refusal is always reported as one.

**Not taken.** A mark in the record would cost two more writes for each call, and be missing just after admission, which is when this showed.

**Cost.** If both parties of a call that was never admitted have restarted, its refusal can take that minute.

**Tests.** `a_party_that_rejoins_an_admitted_call_outlasts_a_refusal` and the next two (the caller's stories), and `restarts/rejoin.py young` and `no-voters` among [the findings' cases](../../../tests/outside/findings/README.md).
