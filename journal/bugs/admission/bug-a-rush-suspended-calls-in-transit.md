# A rush of callers made a relay drop its calls in transit

Status: mended.

**Found by** a tester of recovery on full relays, in 0.3.0, as a lead. A slowed relay that carried only transit got 38 fleeing callers, and dropped a quarter of its transit packets for a second.

**Cause.** The suspended share is one of an edge's callers. A rush that is all of them makes it 100%. When the rush was over and the backlog was not, the same share was applied to calls in transit.
A step that was meant only for guests did the same.

**Fix.** Transit has a share of its own, which moves only with the steps that the backlog's growth asks of all calls. It was not run on real processes.

**Test.** `a_rush_that_is_all_of_a_transit_relays_callers_costs_no_call_in_transit`, in `cpu_overload/tests.rs`.
