# A party that is away when its issuer is removed gets no mail

Status: mended

**Found by** a tester, on real processes.

**How it showed.** A party joined a call and was killed, and three messages for it were acknowledged. The operator replaced the issuer and denied it, as the runbook says after a theft. The party returned with its state, and got none of them. After `deny --call` it got all three.

It does not wait for ever, and claims nothing false about its mail, but it is not told why. With its state it ends as `lost` after a minute, and without it is refused after 25 s. Both end unsettled.
The mail is not lost: the same claims, signed by a listed issuer, collected all three. `/v1/renewals` does not sign a former issuer's claims, since they may be a thief's. A backend that knows its user can [sign them itself](../../../docs/operate/configuration.md#credentials).

**Cause.** A relay opens a session for a former issuer's token only if a relay vouches for it (`ClientSession::greet`). An edge stops vouching when it evicts a denied party, within a second of the denial, or when it gives up a silent one.

**Why the token is not enough.** A denied party collects by recording its goodbye. A thief of the key can sign a token for any call, so he could end calls that the new issuer has minted.

**The attempt,** which was undone. A relay answered any token of a denied issuer with `denied`, and let its holder collect if it showed a ticket for that leg, at most a day old. Only relays can seal a ticket, so forged tokens reached nothing.
The party got its mail and ended settled, and one without state was told at once. But a tester then ended lawful calls with it, which is worse:

| the call had been minted again by the new issuer, and | what happened |
|---|---|
| an old device ran again, with the old token and its ticket | it recorded `denied` as its party's goodbye. That ended the call, also while the new device was in it |
| a party tried its old token, and then its new one with the same state | the refusal had been saved as its goodbye, and ended the call |

The library takes `denied` for a fact about its party, but an issuer's denial is one about a token. A ticket shows that its holder was in the call, and not that the call is over.

**Fix.** [A void token finishes only a record of its own](../../decisions/call-control/a-void-token-finishes-only-its-own-record.md). Such a token counts as expired, which is no goodbye. With its state the party collects, and without it is told at once to get a new token.

**Tests.** The relay's `void_tokens.rs`, `the_holder_of_a_denied_issuers_token_is_told_and_collects_only_with_its_own_ticket`, and `clients/js/test/void.test.mjs`. The cases `operations/denied_issuer.py mail`, `stateless` and `removed`.
What the fix had to keep: `a_token_that_a_thief_of_a_denied_issuers_key_has_signed_does_not_touch_its_call`, and the cases of `operations/old_token_ends_a_renewed_call.py`.
