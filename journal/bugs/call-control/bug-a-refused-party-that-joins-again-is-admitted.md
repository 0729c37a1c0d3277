# A refused party that joins again is told `admitted`, and then `refused`

Status: open

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), twice in one run, at `2cf4a198`.

**How it shows.** A call is refused for `capacity`, and both parties end. Capacity comes back, and within about two seconds one party runs the same command again, without a state file, as it would to collect mail.
It prints `admitted` and `rate`, and 70 to 160 ms later `refused`. The other party has gone, so no media flows, and no message is lost or repeated. An app would show a call as connected that is over.

**Cause.** A process without state learns of its own earlier goodbye only from its record in the mailbox (`caller/src/ending.rs`). It passes on the edge's `Admitted` at once (`attachment/admission.rs`), and the edge is quicker than the cell.
The edge admits a party whose peer has just left: it did so 1.3 s after the end, and not 3.6 or 12.7 s after. Why it still counts that peer as present was not traced.

**Smallest case.** A lab of three sites with links of 5 Mbit/s, so that one video call fits. Place two. When both parties of the refused one have ended, hang up the first, wait 0.3 s, and start one refused party again.

**Test.** Expected to fail: `tests/outside/findings/goodbyes/refused_then_admitted.py`.
