# A denied user ends a call that was handed over to another

Status: open

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** A party's token was minted again for another user, who joined. The first user was denied, which left the call alone. While the second was away for 15 s, the first ran again with her old state.
She recorded `denied` as the party's goodbye, and both lawful users ended as `refused`, in two runs of two. It did not show while the second was in the call.

**Cause,** by reading. An edge passes on any denied token's goodbye, so that its holder can collect her mail (`ClientSession::post`). The library takes `denied` for a fact about its party, and not about one token.

**No fix was tried.** The mailbox does not know which user wrote a record. [A denied issuer's tokens](../call-control/bug-a-removed-issuers-party-gets-no-mail.md) need the same cure.
To hand a call over, mint a new one: the first user also knows the old one's secret.

**Test.** Expected to fail: the case `operations/denied_user_ends_a_handed_over_call.py away`.
