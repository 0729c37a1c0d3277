# A call whose issuer was removed is lost after an absence, or a restart of the fleet

Status: partly mended

**Found by** a tester.

**How it showed.** The issuer's key was taken out of the directory under a call. One party was then offline for 40 s, or all relays were restarted together. No edge answered again, and the call ended `lost`.

**Cause.** Only a live session vouches for a former issuer's token (`Edge::vouches_for`, `relay/src/edge/vouching.rs`), and that ends after 30 s of silence. An `Absentee` has no digest of the token, and would die with its relay.

**Fix.** Once an issuer has been removed, an edge gives each of its admitted callers a *voucher*: a dated tag over its token, made with the fleet secret, and renewed as its ticket is. The caller saves it, and shows it in its hellos once no relay has answered for 2.5 s.
For five minutes any relay then takes that token, if a former issuer signed it. Every third hello that is not answered goes without, since a relay of an earlier version can't read the others.
An edge also vouches for a silent party's token for as long as it keeps its reservation.

**What is left.** A party that is away at the removal has no voucher, so its edge must not lose its disk before it is back. A restart [does no harm](../webrtc/bug-an-old-webrtc-call-dies-with-all-its-candidates.md) (`a_party_that_was_away_at_its_issuers_removal_outlives_a_restart_of_all_relays`).

**Tests.** `a_call_outlives_its_issuer_and_a_restart_of_all_relays_together` and the two after it in `rotation.rs` (relay). The cases are `clients/clients.py removed-issuer`, `media/removed_issuer.py` and `procedures/removed_issuer.py fleet`. Expected to fail: `known_issue_a_party_that_was_away_at_its_issuers_removal_needs_its_edges_disk`.
