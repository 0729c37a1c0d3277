# A reload of `rules.realm` ends allocations whose credentials have expired

Status: open

**Found by** a tester.

**How it showed.** The client learned the new realm with its next 438, and then got 401. The case spoils the nonce, in place of waiting for it to expire.

**Cause.** With the new realm its key no longer matches the `held` one, so it needs an unexpired credential.

**Still to try.** This is untried. `Authenticator::challenge` gives a held allocation its own realm.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `operations/stock_clients.py realm`.
