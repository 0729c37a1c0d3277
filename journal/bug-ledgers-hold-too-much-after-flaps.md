# Ledgers held more than the running calls, 40 s after a link had flapped

Status: open

**Found by** the tests.

**How it showed.** The test of healing now has muted parties, small packets, replaced hosts and rotated keys. Of its first 892 seeds, two ended with one or two streams more on the links than the calls' paths need. Every party was heard, and was allowed its video.
On both, the last fault cut one link three times, and a party was muted.

**Cause.** Not traced. The test does not count the link that a party holds while it is still away from home, so that may be it.

**Tests.** Expected to fail: `known_issue_ledgers_can_hold_too_much_long_after_a_link_has_flapped` (relay).
