# A step of the edges' clocks goes into a call's recorded length

Status: mended. For a party that is admitted again or loses its site no fix is possible, and the record says so

**Found by** a tester, on real processes. `cc437d93` has it too.

**How it showed.** Relays' clocks are stepped 60 s forward during a call of 5 s, and its record says 65 s.

**Cause.** A stretch's `admitted` and `ended` are dates by the wall clock.

**First fix.** An edge compared its two clocks over each stretch, and logged any step as `stepped_s`. A move to an edge whose date was wrong still went into the length: 98 s for a call of 58.

**Fix.** Each stretch has its length by its edge's monotonic clock, and how old the leg was when it began (`record/src/length.rs`). The ticket says by how much its writer's date is off that reckoning, which is one byte, and siblings know each other's dates.
No relay knows another site's date. So the merge adds up the stretches on both sides of a planned move to another site, and otherwise takes the other party's leg, if both ended by a hang-up.
Carrying the elapsed time itself in the ticket would not do: a ticket can be 30 s old, and only its writer's clock can say how old.

**What is left.** Two edges' dates still count if a party is admitted again without a ticket, or if it loses its site and the other leg can't stand in. No one clock saw both ends of that time, and a wrong date leaves the same lines as a longer absence.
Such a record used to state its length like any other. It now has `is_length_by_dates`, and `trace` and the dashboard say that in words.

**Tests.** `a_length_that_goes_by_two_relays_dates_is_marked`, `a_step_of_the_edges_clocks_is_no_part_of_a_calls_length` and `a_move_to_an_edge_whose_clock_is_wrong_is_no_part_of_a_calls_length` (relay stories). The case is `time/record_length.py`.
