# A denied user ends a call that was handed over to another

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** A party's token was minted again for another user, who joined. The first user was denied, which left the call alone. While the second was away for 15 s, the first ran again with her old state.
She recorded `denied` as the party's goodbye, and both lawful users ended as `refused`, in two runs of two. It did not show while the second was in the call.

It also lost acknowledged mail. Three messages were acknowledged while the second user was away. The first was given all three, with or without her state, and the second none.

**Cause.** An edge passes on any denied token's goodbye, so that its holder can collect her mail (`ClientSession::post`). The library takes `denied` for a fact about its party, and not about one token.

**Fix.** [A void token finishes only a record of its own](../../decisions/call-control/a-void-token-finishes-only-its-own-record.md). She is refused, gets no mail, and ends at once.

**Tests.** The relay's `void_tokens.rs`, and `clients/js/test/void.test.mjs`. The cases `operations/denied_user_ends_a_handed_over_call.py away` and `operations/denied_user_takes_mail.py`.
