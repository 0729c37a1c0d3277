# One lost Allocate left a long TURN call admitted and silent

Status: mended

**Found by** a tester.

**How it showed.** A client sent its Allocate again after 250 ms. Its call, whose packets took 247 ms, was admitted, and neither party heard any.

**Cause.** An allocation kept its round trip twice. A better sample lowered the one for admission, but the one for ages never fell below 100 ms.

**Fix.** It keeps one. Admission and both directions ask `LastMile`, where echoes can also lower it.

**What it cost.** Until three answers have come, a nonce's round trip counts whole, where at most 100 ms did. A packet from a peer outside the fleet may wait up to 100 ms longer in the server.

**Tests.** `a_call_that_was_admitted_after_a_retransmitted_allocate_is_heard` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_retransmitted.py ice` and `plain`.
