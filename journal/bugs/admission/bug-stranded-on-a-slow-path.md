# A call without a reservation stayed on a path that was too slow

Status: mended

**How it showed.** In seed 7200260 of the second sweep, a partition of one second left calls on a detour of over 300 ms. They stayed there for 5 s after the direct link was back.

**Cause.** A call leaves a path that works only with a grant. A relay had just died at the far site, and no grant came, for either path.

**Fix.** A call that has no reservation, on a path that is too slow to be usable, takes a quicker one without asking (`relay/edge/failover.rs`). Its video ranks below admitted video there until it has a grant.

**What it cost.** Its audio is on the quicker path before any ledger counts it, as after any failover.

**Test.** `a_call_without_a_reservation_does_not_stay_on_a_path_that_is_too_slow` in `sim/tests/found/admission.rs`.
