# Acknowledged mail could not be collected once the token had expired

Status: mended

**Found by** a tester.

**How it showed.** Two testers ran a party again after `exp`. It was refused with none of its messages, with or without state. A party that rang beyond `exp` was refused when its edge restarted.

**Cause.** The caller left at once as one that had never joined, though edges pass its requests for a day. A party that waits had nothing to show at another edge.

**Fix.** Until an edge accepts it, an incarnation only reads the mailbox. If it is refused, has a record, and mail or a goodbye waits, it takes over and collects. It adds no goodbye of its own. An edge gives a waiting party a sealed proof, good for ten minutes after `exp`.

**What the first fix broke.** A tester's refused run replaced an admitted incarnation that was offline for a moment, and had its own messages acknowledged. A party that waited recorded `expired` as its goodbye, which spoilt a token that was minted again.
Now a run whose state did not write the record first watches it for longer than a call can be out of touch. It drops its own messages, and `expired` is never a goodbye. A hang-up also used to get an expired token in, and no longer does.

**A party that never wrote a record** could not collect. Its state now says that an edge has let it in, and that is enough. Without state it looks just like a party that comes too late, whose mail must wait for a token that is minted again.
Both have the same token, no state and no record, and one that no edge let in is promised that its messages wait. So either gets them with a new token, for as long as [they are kept](bug-mail-expired-before-its-token.md).
A relay's [memory of the earlier run](../../decisions/call-control/relays-order-a-partys-runs.md) could tell them apart, but only for ten minutes, and a token usually lasts an hour. That was not built.
The proof of joining is not saved: a run that began after `exp` could then [send](bug-an-expired-token-sends-in-its-second-run.md). It collects without it.

**Test.** `a_run_with_an_expired_token_…`, `a_party_that_is_refused_as_expired_…`, `a_party_that_has_a_record_collects_…`, `a_party_that_was_let_in_collects_…`, `an_expired_token_writes_nothing_…` and the random histories (the caller's stories). `a_party_that_joined_in_time_…` (the relay's).
Tests of the limit: `without_its_state_it_collects_with_a_valid_token` (the caller's stories).

**Closed** as a true limit: [nobody to deliver to](../../decisions/testing/twelve-limits.md#nobody-to-deliver-to).
