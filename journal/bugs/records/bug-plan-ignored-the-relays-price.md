# `plan` ignored the relays' `price_ms`

Status: mended

**Found by** a tester, by reading.

**How it showed.** A fleet that had set `price_ms` was given the routes and costs of the default, 48.

**Cause.** The policy is in each relay's file and not in the directory, which was all that `plan` read.

**Fix.** Each site's calls are routed by its relays' policy. With `--measured` the running relays say their `price_ms`. Otherwise it is read from their folders beside the directory. A site of which nothing is known gets the first other site's.
An option alone would have left the default answer wrong. `--price-ms` is there too, for a fleet whose folders are gone, and to try another value.

**Test.** `it_routes_by_the_price_that_the_relays_have` (plan), and `plan_asks_the_running_relays_for_their_price` (fleet).
