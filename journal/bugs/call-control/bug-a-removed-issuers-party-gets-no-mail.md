# A party that is away when its issuer is removed gets no mail

Status: mended for an issuer that is denied; open for one that is only removed

**Found by** a tester, on real processes.

**How it showed.** A party joined a call and was killed, and three messages for it were acknowledged. The operator replaced the issuer and denied it, as the runbook says after a theft. The party returned with its state. In 30 s it got none of them, no error and no end, in two runs of two. After `deny --call` it got all three.

**Cause.** A relay opened a session for a former issuer's token only if a relay vouched for it (`ClientSession::greet`). An edge stops vouching when it evicts a denied party, within a second of the denial.

**Why the token is not enough.** A denied party collects by recording its goodbye. A thief of the key can sign a token for any call, so he could end the messages of calls that the new issuer has minted.

**Fix.** A relay opens a session for any token of a denied issuer, for the four seconds that every denied party gets, and answers `Attach` with `denied`. It ignores all else until an edge has vouched for the token, or `Attach` has a ticket for that leg which is at most a day old.
Only relays can seal a ticket, and they seal one only for an admitted leg. So the thief reaches only legs in which he was admitted before the denial, whose records he could write then. The saved state has the ticket, so no client has changed.

| the party returns | it gets |
|---|---|
| with its state | `denied` and its mail, and ends settled |
| without a ticket | `denied` at once and no mail, and ends unsettled after `linger`. The same claims, signed by a listed issuer, then collect it all |

`/v1/renewals` does not sign a former issuer's claims, since they may be a thief's. A backend that knows its user can [sign them itself](../../../docs/operate/configuration.md#credentials).

**Cost.** A bad token is checked against each denied issuer too. A thief can hold sessions of four seconds, as any denied user can, and have refusals noted for calls whose names he knows.

**What is left.**
- If the issuer is removed and not denied, a party that stays away until its edge has given it up gets no answer. It ends as `lost` after a minute, unsettled.
  The same cure does not fit. Such an issuer's calls go on, and a party that moves relies on its first hello being ignored while the new edge asks who vouches: a refusal there would end live calls.
  A routine rotation removes an issuer only when its mail can no longer be collected, so this takes the time between the two steps after a theft.
- A page has no ticket. By reading, one that nobody vouches for is told that its token is bad, and gets no mail.
- A ticket opens only while its fleet secret is listed.

**Tests.** `the_holder_of_a_denied_issuers_token_is_told_and_collects_only_with_its_own_ticket` and `a_token_that_a_thief_of_a_denied_issuers_key_has_signed_does_not_touch_its_call` (relay stories).
The cases `operations/denied_issuer.py mail` and `stateless`. Expected to fail: the case `operations/denied_issuer.py removed`.
