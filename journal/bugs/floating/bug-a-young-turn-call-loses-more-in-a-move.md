# A TURN call that is under 2 s old loses more when its address moves

Status: open.

**Found by** [the work on an heir's first steps](../../decisions/speed/what-an-heir-does-first.md#what-stands-in-the-way), with calls that arrive until 0.2 s before a full relay's crash.

**How it shows.** Such a call loses six packets, and others five or fewer. If it has sent only 300 by the end of a run, that is over 1%, and so 97% of the calls hit stayed usable.

**Cause.** It has no clock yet, and in its first 500 ms no floor. The heir must take its packets for older than they are.

**Not tried.** Naming a floor from a call's first packets, or saving a clock before it has settled. Both touch what "at most once" rests on.

**Test.** Expected to fail: `peak/at_peak.py young_calls`.
