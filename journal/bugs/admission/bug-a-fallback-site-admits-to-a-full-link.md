# A fallback site admits calls to a link that is full from their home

Status: mended

**Found by** a tester.

**How it showed.** The link from London to Paris was full, and the other direction was not. A London caller's WebRTC checks reached Paris, its fallback site, 0.3 s before its home.
It was admitted, just after another call had been refused, went home without a reservation, and got 26 to 28 of its 90 video packets a second.

**Cause.** The edge of a caller that is away asked only its own site's leader, whose ledger has only the direction towards the home. The caller's own media crosses the other.

**What was tried.** While a new call waits its 0.4 s, its edge asked the home's leader about the other direction. That mended this case. But a tester found that a call which rings bypassed it, that a denial stood after the link had emptied, so that calls were refused on an empty link, and that a party which joined again lost its video for 1.7 s. It was undone.

**Fix.** The edge asks the home's leader, and asks again when the other party is there and the answer is over a second old (`edge/way_in.rs`). It tells the other edge nothing meanwhile. A denial lasts only until the next answer, and a party that rejoins is not asked about.
Once admitted, the leg claims that direction, so that the home gives it to no new call.

**Cost.** A call that rang at a fallback site takes one more round trip to its home, and 120 ms more if that is silent. Silence counts as yes, since the home may be dark.

**Two ways round that,** found by a tester. Calls that began there together all got the last room, since each gave its grant back before it was admitted. And an increase did not ask the home's leader.
Now the claim replaces the grant, with no time between them, and an increase asks too. A call that rings gives its claim up after a second. A caller that has fled from home claims that direction as well, which no ledger counted before. So fewer calls begin on that link while such callers cross it.

**Tests.** `a_call_that_begins_away_from_home_needs_room_on_the_link_from_there`, `a_caller_that_is_away_needs_room_on_the_link_from_home_to_raise_its_rate` and `of_the_calls_that_begin_or_grow_together_away_from_home_one_gets_the_last_room` (relay stories).
The cases are `stock/fallback_admits.py`, `stock/waits.py` and `stock/way_in.py`.
