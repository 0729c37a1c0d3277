# A TURN call that moves to another site's server overbooks that site

Status: open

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

**Not built.** A pair whose end is at another site could ask for its own route, with the old pair's share of the common resources given up first. To ask as a new call would not do: on a full relay its own old reservation would shut it out.

**Meanwhile,** give each site two relays, so that both of a user's servers are there.

**Test.** Expected to fail: `known_issue_turn_calls_that_move_to_another_sites_server_overbook_it` (simulator).
