# Video stays at the minimum for as long as its sender is muted

Status: open

**Found by** a tester.

**How it showed.** A link lost 75% for 5 s, and the sender muted. 40 s after the link had healed, its rate was still 50 kbit/s.

**Cause.** `handle_payload` (`caller/src/lib.rs`) calls `set_receivable` only when audio arrives, so nobody tells the edge that `held_until` has passed.

**Still to try.** This is untried. Do that in `think` too, with a deadline at `held_until`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `media/video_stays_off.py breaker`.
