# A host whose join is refused stays listed, as a proxy

Status: open

**Found by** a tester.

**How it showed.** `join` exited with 2, and the confirmed directory listed the host as the second proxy of a colleague's cell with TLS.

**Cause.** `amend` in `registrar.rs` publishes before `furnish`, and `check_secrets` does not cover the authority.

**Still to try.** This is untried. Check or furnish first.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py join-refused-but-listed`.
