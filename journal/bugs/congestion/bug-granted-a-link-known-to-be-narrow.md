# Calls were granted a link that was known to be too narrow

Status: mended

**How it showed.** A sound call of 1.7 Mbit/s was moved onto a link whose gateways knew that it carried 0.9, and was then shed (seed 31000060 of the second sweep).

**Cause.** Ledgers use a link's configured rate. The estimate counted only once the link was 90% full, or shed calls.

**Fix.** While the estimate of a link is limited, the primaries on it must fit in 88% of that. In a large site the leader may not be one of the link's gateways, and they then send it their estimate (`Limit`, a new signal).
If it is one, a move by choice also waits while the link is under suspicion.

**What it cost.** Calls are refused or sent round for as long as an estimate is too low.

**Tests.** `a_link_that_is_known_to_carry_less_takes_only_what_fits_in_that` and `so_does_one_whose_leaders_are_not_its_gateways` in `relay/tests/stories/overbooking.rs`, and `a_congested_link_draws_no_call_that_was_not_on_it` in `sim/tests/found/admission.rs`.
