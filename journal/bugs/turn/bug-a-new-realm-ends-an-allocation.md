# A reload of `rules.realm` ends allocations whose credentials have expired

Status: mended

**Found by** a tester.

**How it showed.** The client learned the new realm with its next 438, and then got 401. The case spoils the nonce, in place of waiting for it to expire.

**Cause.** With the new realm its key no longer matches the `held` one, so it needs an unexpired credential.

**Fix** (`turn/src/authenticator.rs`). An allocation keeps the realm that it was made in. Challenges to its client name that one.

**Tests.** `an_allocation_keeps_its_realm_through_a_reload` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `operations/stock_clients.py realm`.
