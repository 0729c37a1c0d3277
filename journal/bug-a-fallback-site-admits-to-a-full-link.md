# A fallback site admitted calls to a link that was full from their home

Status: partly mended

**Found by** a tester.

**How it showed.** The link from London to Paris was full, and the other direction was not. A London caller's WebRTC checks reached Paris, its fallback site, 0.3 s before its home.
It was admitted, just after another call had been refused, went home without a reservation, and got 26 to 28 of its 90 video packets a second.

**Cause.** The edge of a caller that is away asked only its own site's leader, whose ledger has only the direction towards the home. The caller's own media crosses the other.

**Fix.** A new call already waits 0.4 s before that request. Meanwhile its edge asks the home's leader for the other direction, if that site can be reached (`ask_home_for_room` in `relay/edge/remote_access.rs`). A denial refuses the call.
A grant is withdrawn at once, since it would be in the call's own way when that goes home. Silence is not waited for: a dead home is the usual reason to be away.

**What it cost.** Three signals for each such party. A call whose other party is at a third site is refused too, though its home might have carried it by another link.

**What is left,** by the code. It is a check, and no reservation. A call is still admitted if the answer is lost or takes over 0.4 s, or if others take the last room before it is [home](bug-no-way-home.md).

**Tests.** `a_call_that_begins_away_from_home_needs_room_on_the_link_from_there` (relay stories), and the cases `stock/fallback_admits.py returns` and `new`. `known_issue_a_call_that_goes_home_finds_its_way_there_full` shows a way home that is full. No test shows a lost answer.
