# Ledgers held more than the running calls, 40 s after a link had flapped

Status: mended, in the test

**Found by** the tests.

**How it showed.** The test of healing now has muted parties, small packets, replaced hosts and rotated keys. Of its first 892 seeds, two ended with one or two streams more on the links than the calls' paths need. Every party was heard, and was allowed its video.
On both, the last fault cut one link three times, and a party was muted.

**Cause.** The ledgers were right. A call goes back to a link that has flapped only after a long hold-down, and did so just as the test counted. It holds the old path too for under a second (make before break).

**Fix.** If a path has changed in the test's last 4 s, it counts 2 s later.

**Tests.** `a_call_that_goes_back_to_a_link_long_after_it_flapped_leaves_nothing_in_the_ledgers` (relay).
