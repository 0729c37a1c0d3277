# After an edge's failure, loss was weighed against packets that were never sent

Status: mended

**Found by** a tester, by reading.

**How it showed.** In a test, a call of a minute that lost 20 of its 300 packets was usable.

**Cause.** A failed edge's last counts are lost, so the total was taken to be 50 packets a second.

**Fix.** The total is at most what the other party's edges counted.

**Limit.** Time is still used if both parties lost an edge, and by an edge's counters, which see one stretch.

**Tests.** `loss_in_a_call_that_was_mostly_muted_is_not_weighed_against_its_length_when_an_edge_has_failed`.
