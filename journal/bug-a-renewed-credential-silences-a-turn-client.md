# A TURN client that only listens is silenced by its own Refresh

Status: open

**Found by** a tester.

**How it showed.** The Refresh got 441, and then no packet came in 9 s. It came with [the fix for an address's next owner](bug-a-turn-address-was-sent-anothers-call.md).

**Cause.** `note_request` (`turn/src/allocation.rs`) compares whole user names, with their expiry, for any method.

**Still to try.** This is untried. For methods other than Allocate, compare `login.user()`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/second_credentials.py renewed`.
