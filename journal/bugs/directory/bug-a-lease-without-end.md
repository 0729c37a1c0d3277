# A relay that was cut off just after its start had a lease without end

Status: mended

**Found by** a tester.

**How it showed.** It admitted a user 12 s after `deny` had said that it starts no calls.

**Cause.** A lease began as one that never ends, and only its first renewal gave it an end.

**Fix.** The daemon starts each lane and TURN worker with an expired lease. A relay that holds a directory which it can't read no longer renews it either.

**Cost.** A relay starts its first call up to half a second later.

**Tests.** `a_relay_that_has_never_held_a_lease_starts_no_call` (fleet). Without the fix it is a race.
