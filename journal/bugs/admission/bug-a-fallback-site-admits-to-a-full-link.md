# A fallback site admits calls to a link that is full from their home

Status: partly mended

**Found by** a tester.

**How it showed.** The link from London to Paris was full, and the other direction was not. A London caller's WebRTC checks reached Paris, its fallback site, 0.3 s before its home.
It was admitted, just after another call had been refused, went home without a reservation, and got 26 to 28 of its 90 video packets a second.

**Cause.** The edge of a caller that is away asked only its own site's leader, whose ledger has only the direction towards the home. The caller's own media crosses the other.

**What was tried.** While a new call waits its 0.4 s, its edge asked the home's leader about the other direction. That mended this case. But a tester found that a call which rings bypassed it, that a denial stood after the link had emptied, so that calls were refused on an empty link, and that a party which joined again lost its video for 1.7 s. It was undone.

**Fix.** The edge asks the home's leader, and asks again when the other party is there and the answer is over a second old (`edge/way_in.rs`). It tells the other edge nothing meanwhile. A denial lasts only until the next answer, and a party that rejoins is not asked about.
Once admitted, the leg claims that direction, so that the home gives it to no new call.

**Cost.** A call that rang at a fallback site takes one more round trip to its home, and 120 ms more if that is silent. Silence counts as yes, since the home may be dark.

**What is left.** A tester found two ways round that. Calls that begin there within 0.4 s of each other all get the last room, since each gives its grant back before it is admitted. And an increase does not ask the home's leader. Such calls have minimum video once they are home. Keeping the grant until the claim is made, and asking for increases too, are untried.

**Tests.** `a_call_that_begins_away_from_home_needs_room_on_the_link_from_there` (relay stories), and the cases `stock/fallback_admits.py` and `stock/waits.py`.
Expected to fail: `known_issue_a_caller_that_is_away_raises_its_rate_without_room_on_the_link_from_home`. The calls that begin together have no test.
