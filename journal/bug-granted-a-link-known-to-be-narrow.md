# Calls were granted a link that was known to be too narrow

Status: partly mended

**How it showed.** A sound call of 1.7 Mbit/s was moved onto a link whose gateways knew that it carried 0.9, and was then shed (seed 31000060 of the second sweep).

**Cause.** Ledgers use a link's configured rate. The estimate counted only once the link was 90% full, or shed calls.

**Fix.** While the leader's own estimate of a link is limited, the primaries on it must fit in 88% of that. A move by choice also waits while the link is under suspicion.

**What it cost.** Calls are refused or sent round for as long as an estimate is too low.

**What is left.** In a large site the leader may not be one of the link's gateways, and then has only the old rule. The gateways' readings would have to carry the estimate.

**Tests.** `a_link_that_is_known_to_carry_less_takes_only_what_fits_in_that` in `relay/tests/stories/overbooking.rs`, and `a_congested_link_draws_no_call_that_was_not_on_it` in `sim/tests/found/admission.rs`.
