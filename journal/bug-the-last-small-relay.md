# A site's last small relay degraded its own calls

Status: mended

**How it showed.** In `two-relays-of-three-down`, whose relays have 19 Mbit/s, one relay of a site dies and a second is paused. On 6 of 14 seeds a call that neither fault hit had its video cut for two seconds.

**Cause.** As the paused relay woke, callers of the overloaded one moved to it, and were back within 4 ms. An edge that is short of bandwidth throttles the callers that came last, and these now had.

**Fix.** A caller that had a place at an edge, and is back within 250 ms, keeps it (`relay/edge/succession.rs`). All 38 seeds of the test pass. Why those callers leave at all was not traced.

**What it cost.** If the edge gave that place to another caller meanwhile, neither is throttled.

**Test.** `the_last_small_relay_of_a_site_keeps_its_own_calls_whole` in `crates/testing/sim/tests/crowded`.
