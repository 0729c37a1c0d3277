# Calls that a stolen relay began outlived its removal

Status: mended, where signatures are demanded

**How it showed.** In a story, a stolen relay admitted a call whose tokens it had signed itself, with no end to their validity. When it was removed, the call moved to its siblings and went on. It held its bandwidth for as long as the thief liked.
A web page's forged token was honoured in the same way.

**Cause.** An admitted call outlives its issuer, because its edges vouch for its token to any new edge. Nothing but that word was needed, and an honest edge that had taken the call then vouched in its turn.

**Fix.** A token that is vouched for must also bear the signature of a present or former issuer. The publisher notes the last 16 that it has removed in the signed directory, so a relay that restarts knows them too.

**WebRTC calls.** Every relay must be able to work out a party's ICE password, so a thief could mint calls with any expiry. Honest edges admitted them like any other, and kept them when the fleet secret was changed.
The issuer now signs the ufrag, and a directory with `signed_ufrags` has its relays answer no other (`ice/src/signatures.rs`). A session verifies that once, after the password, so the message `Password` gains a thief nothing either.
A former issuer's signature counts only in an admitted call. The signature follows the claims, where older relays ignore it, and the password is unchanged.

**TURN calls** were alike: every relay has the shared secret, and an allocation outlives it by up to a day. A user name can now [be signed](../../../docs/use/turn.md#signed-names) too, and `rules.signed_names` demands it.
That is not the default, since it shuts out backends that were written for coturn.

**What it cost.** A signed TURN name is 87 bytes longer. A ufrag and each check are 88 bytes longer, and each candidate verifies one signature for each party. A WebRTC credential that is yet to be used is void once its issuer is removed.
`meshline fleet` sets `signed_ufrags` in a new fleet, so a backend that does not sign can start no WebRTC call there. In an older fleet credentials are good as before, a thief's too, until the operator sets it. That ends every unsigned call.
A lane verifies no more after 1,000 false signatures in a second, and one for each leg. So a thief can keep parties waiting at any relay that has not heard them yet, until the fleet secret is changed. That includes a Firefox whose edge has died. [An ordinary user can hardly do so](bug-false-signatures-shut-out-webrtc-calls.md).

A directory can have one more comment, `# former-issuers`. A call can't move to a relay whose directory is too old to list its issuer.

**Real credentials.** A token is a bearer token, and so is a ufrag to whoever has the ICE key. So a thief can be both parties of a call that it has carried, and send the same bytes as they would. No relay can tell them apart, so only ending both ends the thief's.
`meshline deny --issuer KEY` now denies all that a removed issuer has signed: tokens, pages, ufrags and TURN names. The runbook has the operator replace the issuer and then deny it. That also ends calls that were forged with a stolen issuer's key.
The denial is kept among those of users, as the first eight bytes of the key. So no format has changed, and it is confirmed, awaited and undone like any other.

**What that costs.** Honest calls that still have the old issuer's credentials end as `denied`, in the whole fleet. A party that is connected can collect its mail, but a tester's party that was away got none when it returned. To take any token of that issuer would let a thief of its key overwrite any call's records. The operator chooses how long to wait for them. Relays of 0.2.0 ignore this denial, though `--wait` counts them.

**What is left.** Where signatures are not demanded, calls that a thief minted are the same bytes as those of a backend that does not sign. They go on until they are denied by name.

**Tests,** in `crates/core/relay/tests/stories/stolen.rs`: `a_call_whose_tokens_a_thief_forged_ends_with_its_removal`, `a_thief_can_not_vouch_for_the_forged_token_of_a_page`, `no_webrtc_call_that_a_thief_minted_outlives_its_removal`,
`a_password_that_a_thief_tells_its_siblings_starts_no_call`, `unsigned_ufrags_are_good_until_the_directory_asks_for_signatures` and `no_call_with_credentials_that_a_thief_was_shown_outlives_the_denial_of_their_issuer`.
`a_webrtc_call_outlives_its_issuer_and_its_secret_and_a_restart_of_every_relay` and `a_webrtc_call_whose_issuer_was_removed_moves_when_its_edge_dies` are in `rotation.rs`. The browsers in `clients/js/test` have signed ufrags.
`a_call_whose_issuer_was_removed_moves_to_relays_that_have_restarted`, in `crates/runtime/cli/tests/fleet/changes.rs`, runs a real publisher.
The expected failure denies no issuer, so it shows what the removal alone can't do. `no_call_with_credentials_that_a_thief_was_shown_outlives_the_denial_of_their_issuer` does, as does `the_denial_of_a_former_issuer_ends_its_calls_and_its_pages` on real processes.
`no_allocation_that_a_thief_minted_outlives_a_demand_for_signatures` is a TURN story.

**Closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers).
