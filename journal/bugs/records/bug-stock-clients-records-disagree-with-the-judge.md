# Some stock clients' records disagree with the judge

Status: open

**Found by** `tests/outside/records_agree.py`, on seed 940903 with a development build. Of 952 calls, 906 agreed: all 324 by the library, 286 of 292 by WebRTC, and 296 of 336 by TURN.

| calls | record | judge | cause |
|---|---|---|---|
| 3 by WebRTC | usable | unusable | what a failover lost is estimated from the time. Two had 6 packets for 7, which was the bar |
| 2 by WebRTC | usable | unusable | both parties left one failed edge, whose counts since its last ticket are left out |
| 1 by WebRTC | usable | a gap of 400 ms | not traced |
| 3 by TURN | the overlay | usable | each had five slow packets in under 5 s, as those that wait for admission are. The judge begins after them |
| 37 by TURN | `unknown` | usable | as in [an earlier run](../../decisions/operations/records-without-keepers.md#what-is-left), where a server crashed within the minute that it waits for a silent client |

**Fix.** None has been tried. A stock client's call could be `unknown` if an edge has failed and its loss is near the bar. That would miss two of the six, whose records show no loss at all.

**Tests.** Expected to fail: `known_issue_the_estimate_of_a_failovers_loss_decides_a_verdict_at_the_bar`, for the first row. Only that check shows the others.
