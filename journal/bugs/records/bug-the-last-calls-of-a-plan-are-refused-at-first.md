# The last calls that `plan` says fit can be refused at first

Status: mended

**Found by** `what_it_says_fits_is_admitted_and_outlives_single_failures`, with `FLEETS=50`. It fills random fleets, with drained relays and a shared cable, as far as `plan` allows: 4 to 18 calls with video.
It then simulates each relay's crash and each link's and cable's cut. No run broke a promise, and 49 fleets admitted every call.

**How it showed.** On seed 15, one or two calls of six are refused if all arrive within 6 s. If they arrive over 40 s, one is refused and then admitted when it tries again.

**Cause.** `plan` was right, and no ledger refused. An edge takes a call beyond its own share only if all its siblings are ready to take it over. A drained sibling never is.
So with one relay drained, a site refused each call that came to its fullest edge.

**Fix** (`is_full` in `edge/src/balance.rs`). Only the siblings that the ledger counts as room must be ready, and the call must name one of them.

**Wrong guesses.** The order of arrival, and the limit that gateways put on a link. A print of each ledger's verdicts ruled out both.

**Test.** `the_last_calls_that_fit_are_admitted_beside_drained_relays` (plan).
