# Denying a user who has left locks her successor out of the call

Status: open

**Found by** a tester.

**How it showed.** A leg went from one user to another with her own credential. The first was denied, and the second's media stopped, and she could not join again. It came with [the fix for a denied party's return](bug-a-denied-party-returned-on-another-credential.md).

**Cause.** `ice/src/lib.rs` moves all of `Shown` into `Barred`, which bars every credential that the leg has seen, even one that names another user.

**Still to try.** This is untried. Bar only credentials that name nobody, or the denied user.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/second_credentials.py successor`.
