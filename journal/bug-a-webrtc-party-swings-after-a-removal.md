# A WebRTC party swings between two sites after relays were removed

Status: open.

**How it shows.** Under its call, one relay of each party's site is removed, another is added, the fleet secret is rotated, and all relays restart in turn.
The party then changes between its home's only relay and the other party's edge every 3.5 s, with no fault, and loses nothing.
When that home relay was killed, such a party had a gap of 1.3 or 1.9 s. The others had 0.4 s.

It showed in 2 calls of 24, on real processes at `2cbbbe1`. Both times the other party had been at that home relay a little earlier.
It did not show in 30 calls whose fleets restarted in turn, with fewer of those changes or none.

**Cause.** Not traced, and no fix was tried.

**Test.** None. It was found by [following the runbook](the-runbook-followed-by-hand.md).
