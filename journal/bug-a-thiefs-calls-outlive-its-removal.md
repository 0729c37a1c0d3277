# Calls that a stolen relay began outlived its removal

Status: partly mended

**How it showed.** In a story, a stolen relay admitted a call whose tokens it had signed itself, with no end to their validity. When it was removed, the call moved to its siblings and went on. It held its bandwidth for as long as the thief liked.
A web page's forged token was honoured in the same way.

**Cause.** An admitted call outlives its issuer, because its edges vouch for its token to any new edge. Nothing but that word was needed, and an honest edge that had taken the call then vouched in its turn.

**Fix.** A token that is vouched for must also bear the signature of a present or former issuer. The publisher notes the last 16 that it has removed in the signed directory, so a relay that restarts knows them too.

**What it cost.** A directory can have one more comment, `# former-issuers`. A call can't move to a relay whose directory is too old to list its issuer.

**What is left.** These calls of a thief still go on until they are denied by name, or until a day after their credentials expire. They hold bandwidth, and so can get new calls refused. They reach no other call's media.

- *Calls with real credentials that it was shown.* No fix is possible. A token is a bearer token, so the thief can be both parties of a call that it has carried, and send the same bytes as they would. The first promise requires that such a call moves on when its edge is lost.
- *WebRTC calls that it minted,* for which it chooses the expiry. Every relay must be able to work out a party's ICE password, and so can make one. Honest edges admit such a call like any other, and keep it when the fleet secret is changed.
  To end the calls of the old secret would end every honest WebRTC call with them. A ufrag that the issuer has signed would stop the minting. It has not been built; see below.
- *Calls that it forged with a stolen issuer's key,* which takes a second theft. A former issuer's signature is good for as long as a listed relay vouches for the token, so remove the relay as well as the issuer.

**What a signed ufrag would take.** This comes from reading the code. A signature is 86 characters, so a ufrag would have up to 130, and ICE allows 256.

- It helps only once every relay refuses unsigned ufrags, since a thief would mint those. That voids every backend's credentials until it is changed, so it needs a setting in the directory and a rotation in steps.
- `IceKey::mint` and `Credential::with_ice` have no issuer's key, and all their callers would need one. So would the backends in `examples/`, and the form in `docs/webrtc.md` would change.
- A thief's edge can also begin a session elsewhere with the message `Password`, whose ufrag is rebuilt from the claims. Sessions and that message would have to carry the signature, and accept a former issuer's for an admitted call.
- The check would cost a signature for each new session, and must be rationed, since a thief can pass the password's check at will. Every ICE check would be 86 bytes longer, and Chromium and Firefox would have to be tried with that.
- The thief could still use any real ufrag that it has been shown, as with tokens.

**Meanwhile,** after a theft, deny any call that your backend does not know.

**Tests,** in `crates/core/relay/tests/stories/stolen.rs`: `a_call_whose_tokens_a_thief_forged_ends_with_its_removal`, `a_thief_can_not_vouch_for_the_forged_token_of_a_page` and `known_issue_a_webrtc_call_that_a_thief_minted_outlives_its_removal`.
`a_call_whose_issuer_was_removed_moves_to_relays_that_have_restarted`, in `crates/runtime/cli/tests/fleet/changes.rs`, runs a real publisher.
