# A step of the edges' clocks goes into a call's recorded length

Status: mended, but for a call that moves between edges whose clocks differ

**Found by** a tester, on real processes. `cc437d93` has it too.

**How it showed.** Relays' clocks are stepped 60 s forward during a call of 5 s, and its record says 65 s.

**Cause.** A stretch's `admitted` and `ended` are dates by the wall clock.

**Fix.** An edge compares the two clocks over each stretch, and logs any step as `stepped_s`. The record's length leaves that out. The dates stay as they were, since `trace` finds lines by them.

**What is left.** No clock is common to two edges. If a call moves to one whose date is wrong, that error goes into its length.

**Tests.** `a_step_of_the_edges_clocks_is_no_part_of_a_calls_length` (relay stories). The case is `time/record_length.py`.
