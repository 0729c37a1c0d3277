# A claim on the way home could keep its own call out

Status: mended

**How it showed.** In a review of [the claims](bug-no-way-home.md), and then in a test. Nine displaced calls claimed a link with room for them all, and none was given it back.

**Cause.** A refresh must fit in a packet. So an edge that names 68 risks or more for one resource leaves the last out, and counts the worst of those as primary load. The claim is sorted last, so it was the first to go.
As primary load it stood in the way of the calls that had made it. Only a fleet of dozens of sites has so many risks, so no sweep could find it.

**Fix.** The claim is never left out (`routing/local_reservations.rs`). It costs nothing, and no format changes.

The sweep's check that all room comes back was blind to claims too, since it skipped ledgers whose total is zero. It now sees them.

**Test.** `a_claim_keeps_out_only_new_calls_however_many_risks_its_edge_names`, in `routing/src/reservation_table/tests.rs`.
