# A slow stand-in and the returned leader both lead, and overbook a link

Status: mended

**Found by** a tester.

**How it showed.** All that a site's second relay sent took 450 ms longer, and the first was restarted or paused. Both led for 5 s, and up to five calls were admitted to a full link. It came with [the fix for crash loops](../directory/bug-a-crash-loop-stops-new-calls.md).

**Cause.** A relay begins to follow an incumbent only if that has confirmed a packet of the last 400 ms, so the returned one never did. The third followed already, and refreshed only the incumbent.

**Fix.** Only a relay that follows the incumbent [answers `Heeded`](bug-a-rollback-overbooked-a-link.md). So one that does not ends its stay, and rank decides.

**Tests.** `a_slow_leader_does_not_stay_beside_one_that_has_returned`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/slow_stand_in.py`.
