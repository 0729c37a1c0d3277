# Video stays at the minimum for as long as its sender is muted

Status: mended

**Found by** a tester.

**How it showed.** A link lost 75% for 5 s, and the sender muted. 40 s after the link had healed, its rate was still 50 kbit/s.

**Cause.** `handle_payload` (`caller/src/lib.rs`) calls `set_receivable` only when audio arrives, so nobody tells the edge that `held_until` has passed.

**Fix.** After a second without audio, the limit is also reviewed at each of the caller's turns, of which there is at least one a second.

**Tests.** `the_circuit_breaker_lets_go_although_the_sender_has_muted` (caller), and `media/video_stays_off.py breaker`.
