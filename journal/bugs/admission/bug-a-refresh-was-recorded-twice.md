# A site leader recorded a refresh twice, over a later one

Status: mended

**How it showed.** The world of `a_duplicate_request_does_not_undo_its_own_grant` overbooked a site's ledger by 10 to 12% in 3 of 26 nudges, with no fault. Its test passed because it runs only the first few.

**Cause.** It was no request. Under stalls a signal is retransmitted though it has arrived, and a leader took a refresh with an earlier number for that of an edge that had started again.
So a copy from 0.3 s before put back the demands of legs that had since left, beside the grants that were kept for their move. New calls could be refused for that, for up to a second. No call lost its bandwidth.

**Fix.** A leader remembers which of an edge's last 32 numbers it has recorded, and drops a copy that comes within 400 ms of the latest. Number zero always passes, since an edge starts again with it.
A digest of each refresh would also catch a copy of that one, and was left out for its cost. None of 24 nudges overbooks now, and the three are among them.

**Test.** `a_refresh_that_comes_twice_is_recorded_once_but_an_edge_may_start_again`.
