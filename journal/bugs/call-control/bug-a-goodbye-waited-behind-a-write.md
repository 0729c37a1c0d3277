# A denied party's goodbye waited behind another write

Status: mended

**Found by** a tester.

**How it showed.** A tester denied a party that was writing its record. It got 7 of 1,000 acknowledged messages, and the mailbox went on acknowledging more.

**Cause.** Edges drop a denied party's write unless it has a goodbye. That write was tried for ever, and the next never began.

**Fix.** When a write without a goodbye is due again, the goodbye takes its place. Both name the same version, so the store takes one.

The other party could also miss that goodbye, if a message before it waited for an echo that could no longer come. It now writes its record in that case.

**Test.** `a_party_learns_of_the_others_denial_…`, `a_party_that_is_denied_as_it_writes_…` and `nor_is_it_if_tokens_expire_and_parties_are_denied_…` (the caller's stories).
