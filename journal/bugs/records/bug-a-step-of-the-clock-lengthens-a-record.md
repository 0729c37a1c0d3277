# A step of the edges' clocks goes into a call's recorded length

Status: open

**Found by** a tester, on real processes. `cc437d93` has it too.

**How it shows.** Relays' clocks are stepped 60 s forward during a call of 5 s, and its record says 65 s.

**Cause.** A stretch's `admitted` and `ended` are dates by the wall clock.

**Tried.** Nothing. A stretch could also give its length by the monotonic clock.

**Test.** Expected to fail: `time/record_length.py`.
