# A TURN client that only listens is silenced by its own Refresh

Status: mended

**Found by** a tester.

**How it showed.** The Refresh got 441, and then no packet came in 9 s. It came with [the fix for an address's next owner](bug-a-turn-address-was-sent-anothers-call.md).

**Cause.** `note_request` (`turn/src/allocation.rs`) compares whole user names, with their expiry, for any method.

**Fix.** A request is its owner's if it names the same user, whatever the expiry.

**Test.** `a_refresh_with_a_renewed_credential_silences_no_listener` (turn).
