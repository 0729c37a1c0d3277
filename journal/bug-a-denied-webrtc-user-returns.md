# A denied WebRTC user returns on another credential

Status: open

**Found by** a tester.

**How it showed.** She showed a credential that named nobody, one that named her, and the first again. Her media was back 6.6 s after the denial. After 18 other users' credentials it did not stop at all.

**Cause.** `former_users` (`ice/src/lib.rs`) ends with the session, and holds 16. `handle_check` tests only the check's own user.

**Still to try.** This is untried. Remember a denied leg with the credentials that it showed, until they expire.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/denied_user_returns.py back` and `stock/denied_user_returns.py many`.
