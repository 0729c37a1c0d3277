# A call that had been hung up was reported as denied

Status: mended

**Found by** a tester.

**How it showed.** A hung up and ended settled. Later its user was denied, and it was run again without state. B then resumed, and ended `refused`, 6 times of 6.

**Cause.** That run heard of its denial before the mailbox answered, and put it into the recorded goodbye. B [now reports a denial there](bug-a-denial-was-reported-as-a-hang-up.md).

**Fix.** A run that finds a plain goodbye on record, and has no messages that the denial could cut short, records a plain one too. It still ends `refused` itself. A run of an earlier version still records the denial.

**Tests.** `a_hang_up_is_not_reported_as_a_denial_that_came_later` (caller stories), and `endings/hang_up_becomes_denial.py` among [the findings' cases](../../../tests/outside/findings/README.md).
