# A TURN call that moves to another site's server overbooks that site

Status: partly mended

**Found by** the sweep with TURN callers, in 2 worlds of 150. It came with [a call keeping its place](../../decisions/clients/a-turn-call-keeps-its-place.md).

**How it shows.** Forty calls, half with video, begin at once between two sites of one relay each, which has room for about a dozen. With no fault, a ledger went over its capacity in 35 runs of 40, by up to 30%.
In about a third of the runs an admitted call lost packets. The same world overbooked no ledger with the library or by ICE, in 12 runs each, though 3 and 2 of those also degraded a call.

**Cause.** A site of one relay gives its users a second server at the next site. ICE often uses that pair first, and moves to the better one a moment later.
The new pair inherits the reservation, whose route leads to the other site. Its edge then takes a route to the right site without a grant, as it does for a party that has fled a dark site.

| tried | worlds of 12 that were overbooked |
|---|---|
| as it is | 10 |
| a TURN leg refreshes at once, and does not wait for a handover | 10 |
| a call may be refused in its first 0.8 s | 9 |

**Fix.** [The best site has a head start](../../decisions/clients/which-site-a-turn-call-uses.md), so a call seldom begins at another. In the 12 runs above none did, and none moved.

**What is left.** A call still begins at its user's second site if no check from the first has come by then. If it later moves to a first site that is full, it overbooks that. With two relays at each site, both of a user's servers are there.

One of those 12 runs was still overbooked, by about one stream of video, 0.6 s after its calls were admitted. That is when their edges begin to refresh. A guess is a grant that was counted beside its refresh, which would harm no call. It was not traced.
Admitted calls lost packets in 3 of the 12, as they do with the library and by ICE.

**Later.** None of 60 runs was overbooked, before any change for it, so the test again allows none. Two causes of such a double count have since been mended: [an end that did not yield](bug-a-call-was-reserved-twice-or-not-at-all-as-ice-chose.md), and [a refresh that came twice](../admission/bug-a-refresh-was-recorded-twice.md).

The move itself is not mended. In 1 of 200 fresh worlds (`meshline sim sweep --realistic --turn --seeds 1 --first 3051`) calls began with both parties at their common second site, whose checks cross no link and so come first. A link was then 1% over its capacity.
The call that [stays at its second site](../../experiments/turn-at-peak-load.md#afterwards) probably begins in the same way, and is then refused at its first.
The next thing to try is to hold a site's incoming checks while one that the client checked earlier has sent none. It was not built: a wrong guess costs a round of checks, about 0.8 s.

**Tests.** `turn_calls_with_a_server_at_another_site_overbook_no_ledger` (simulator), and `a_peers_best_site_has_a_head_start` (TURN stories).
