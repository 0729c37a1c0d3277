# An overloaded transit relay silences calls whose backup is idle

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A transit site's only relay gets half of the time that it needs for 12 s. Calls through it had gaps of 2 to 5 s, in some runs only. The simulator gives gaps of the whole 12 s.

**Cause.** It drops calls by their hash after the trunk has acknowledged the packets, and tells only its own callers. Link state stays clean.

**Fix.** A relay that drops calls in transit tells its leader up to which hash bucket. The site's LSA carries that threshold in its entry for itself, and calls under it go to their backups (`leader/transit.rs`). New calls avoid the site. The threshold ends about 3 s after the shedding does.
In the simulator the longest gap fell from 10,140 to 220 ms. A link's threshold was not used, since that would also cut the video of the site's own callers.

**Cost.** Up to five LSAs for each overload. One overloaded relay also moves the calls that pass through its siblings. Edges of earlier versions ignore the threshold.

**Tests.** `calls_leave_a_site_that_has_no_time_to_pass_them_on` (simulator), and the case `load/starved_transit.py audio`, on three cores.

**A lead that was no bug.** A tester suspected that a relay's own callers count as transit. By reading, they don't: what they send is `via` the relay itself, and what they are sent has no further site on its path. A sibling's callers do count, but the relay drops those by the same hash as transit.
