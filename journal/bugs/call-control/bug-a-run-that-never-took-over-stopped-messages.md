# A run that never took over stopped the live run's messages in each later outage

Status: mended

**Found by** a tester, who attacked [the relays' word](../../decisions/call-control/relays-order-a-partys-runs.md). It is that change's bug, and no release has it.

**How it showed.** B was started a second time, and that run was refused as expired, or killed before it had a record. When the cell went down 15 s later, the first run got none of the messages that it held, though their sender was there.

**Cause.** A later run that a relay had seen was a rival for good.

**Fix.** It is one only until the record has named this run, 3 s or more after the other was last heard. A run reads its record 4 s after word of a rival.

**Cost.** That read. If the cell goes down before it, stored messages wait.

**Tests.** `a_later_incarnation_that_never_took_over_…` in the caller's `leases.rs`, and `endings/runs.py ghost` and `expired`.
