# Every new TURN call is announced to every relay of both sites

Status: mended.

**Found by** a tester of the design of the stock clients' code, in 0.3.0. [The report](../../experiments/a-review-of-the-stock-clients-code.md) has the method.

`turn_claims.py fanout`. With 12 relays a site, **each bystander handles 10.9 signals for each new call,** 241 in all. With 3 relays it is 12.5, so the total grows with the site. The journal expects six for each end, but the far end repeats each claim to its own site too (`on_letter`), and admission does not stop them.
Estimate for 60 relays a site, if all 17,000 set-ups a second were TURN: 1,300 signals a call, and 2,600 a second at each relay, each copied to every worker and floating server.

Mend: stop repeating once the call is admitted by a grant of its own, and send no claim for a pair that begins with a ClientHello and is its session's first. Check it against the takeover stories.

**Fix.** A pair whose first packet is a ClientHello with the record number zero is its connection's first, and makes no claim unless it has yielded since. A client without ICE claims only while it lacks a place.
In the case a bystander now handles 0.9 signals for each call, against 10.9. A restart is still announced to both sites.

**Cost.** A client without ICE that moves where there is room keeps its old reservation for up to a minute, unless it releases that allocation.

**Tests.** `a_new_call_is_announced_to_no_bystander`. Among [the findings' cases](../../../tests/outside/findings/README.md): `seams/turn_claims.py fanout`.
