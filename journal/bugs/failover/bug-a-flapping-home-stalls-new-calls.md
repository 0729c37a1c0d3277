# A home that is paused again and again stalls new calls at its fallback site

Status: mended

**Found by** a tester.

**How it showed.** A site's relay was paused for 260 of every 300 ms. Calls at its fallback site were neither admitted nor refused for up to 16 s.

**Cause.** Each pause made the link count as unsettled again. A leader puts off new calls on such a link, since gateways still send round it. So it never answered the request for the link to the caller.

**Fix.** That request does not wait for the link to settle, since what is sent to a caller takes no detour. It still waits behind stranded calls on a link that is over half reserved.
Of 24 calls, none was heard in 5 s before, and all are now heard in 0.5 s.

**Tests.** `stock/flapping_home.py slow`.
