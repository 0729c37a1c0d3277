# A caller went back and forth between a lossy edge and one that was too far

Status: mended

**How it showed.** Once the judge counted a trickle, `stayed-on-a-far-edge` broke promise 1. For 3.3 s, long after its edge had stopped losing packets, one caller changed edge six times a second, and a sixth of its audio arrived.

**Cause.** It had left that edge for loss, and so avoided it for 10 s. From the other its media was late, which sent it back whatever the record. Each rule undid the other.

**Fix.** For 10 s, a caller does not flee from loss to an edge that it left because its media was late from there.

**Cost.** None known.

**Test.** `a_caller_comes_straight_back_from_an_edge_at_which_its_call_is_late` in `crates/testing/sim/tests/found`.
