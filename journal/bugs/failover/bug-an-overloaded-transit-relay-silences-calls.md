# An overloaded transit relay silences calls whose backup is idle

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A transit site's only relay gets half of the time that it needs for 12 s. Calls through it had gaps of 2 to 5 s, in some runs only. The simulator gives gaps of the whole 12 s.

**Cause.** By reading: it drops calls by their hash after the trunk has acknowledged the packets, and tells only its own callers. Link state stays clean.

**Tried.** Nothing. Its neighbours could advertise the share of calls that must leave, as for a congested link.

**Test.** Expected to fail: `load/starved_transit.py audio`, on three cores.
