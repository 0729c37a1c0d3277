# A token that was extended by over a day found no trace of earlier mail

Status: mended

**How it showed.** A's message was acknowledged. B's token was minted again, with an `exp` more than `retention_s` and `memory_s` (a day) after A's. B joined that late, was told that there was no mail, and ended `settled`.

**Cause.** Mail and its ledger are kept by the sender's token, and nothing in the receiver's showed that there was a shorter one.

**Fix.** A token may name its call's `first_exp`, until which all of the call's mail is kept. Without that claim it is taken to be five minutes after `since`. The edge tells the store how long ago that was.
Beyond `memory_s` a ledger may be gone, so the store answers `Unknown`: the party gets what is left and an error, and ends unsettled.
A token without `since` that is minted again looks like a new call's. So its mail is only carried, and receipts alone acknowledge it.

**What it cost.** Tokens are 30 bytes longer. A call whose tokens lack `first_exp` gets that error a day after `since`, even if nothing is gone. A backend that sets no `since` gets no acknowledgement while the other party is away.
The edge's clock must not be behind by more than half of `retention_s`.
A first version counted from `since` itself, which made most requests a byte longer. With it the pinned world `last-mile-taken-for-a-queue` had a gap of 1,030 ms in one call's video. That gap was not traced.

**Tests.** `a_token_that_is_extended_beyond_the_ledger_is_told_that_mail_may_be_gone` and `mail_is_only_carried_for_a_token_that_does_not_say_when_its_call_began` (store);
`the_store_is_told_how_long_ago_the_first_token_of_a_call_expired` (relay).
