# A home that is paused again and again stalls new calls at its fallback site

Status: open

**Found by** a tester.

**How it showed.** A site's relay was paused for 260 of every 300 ms. Calls at its fallback site were neither admitted nor refused for up to 16 s.

**Cause.** Not traced. Probably each pause makes the link count as unsettled again, so that its leader puts the request off, and `awaits_remote_access` has no time limit.

**Fix.** None has been tried.

**Tests.** Expected to fail: `stock/flapping_home.py slow`.
