# The last calls that `plan` says fit can be refused at first

Status: open

**Found by** `what_it_says_fits_is_admitted_and_outlives_single_failures`, with `FLEETS=50`. It fills random fleets, with drained relays and a shared cable, as far as `plan` allows: 4 to 18 calls with video.
It then simulates each relay's crash and each link's and cable's cut. No run broke a promise, and 49 fleets admitted every call.

**How it shows.** On seed 15, one or two calls of six are refused if all arrive within 6 s. If they arrive over 40 s, one is refused and then admitted when it tries again.

**Cause.** Not traced. All are admitted if one site's relays or the links are larger, or the drained relays are not listed. That points to the limit that gateways put on a link, which may count a new call's grant and its refresh together.
By reading, that limit also spreads a site's work as an edge over its drained relays, which have none.

**Tried.** Planning sixteen orders of arrival, with other names for the calls, and taking the worst. All sixteen fit.

**Test.** Expected to fail: `known_issue_the_last_calls_that_fit_are_refused_at_first`.
