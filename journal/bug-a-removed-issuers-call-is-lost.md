# A call whose issuer was removed is lost after an absence, or a restart of the fleet

Status: open

**Found by** a tester.

**How it showed.** The issuer's key was taken out of the directory under a call. One party was then offline for 40 s, or all relays were restarted together. No edge answered again, and the call ended `lost`.

**Cause.** Only a live session vouches for a former issuer's token (`Edge::vouches_for`, `relay/src/edge/vouching.rs`), and that ends after 30 s of silence. An `Absentee` has no digest of the token, and would die with its relay.

**Still to try.** This is untried. Seal the token's digest in the ticket, and take a former issuer's token that comes with such a ticket.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `clients/clients.py removed-issuer`, `media/removed_issuer.py` and `procedures/removed_issuer.py fleet`.
