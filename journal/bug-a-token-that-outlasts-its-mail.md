# A token that is extended by over a day finds no trace of earlier mail

Status: open

**How it shows.** A's message is acknowledged. B's token is minted again, with an `exp` that is more than `retention_s` and `memory_s` (a day) after A's. B joins that late, and is told that there was no mail.
If B joins sooner, but after A's mail has expired, it is told `expired`.

**Cause.** Mail and its ledger are kept by the sender's token, and nothing in the receiver's shows that there was a shorter one.

**What could be tried.** Nothing was built. Answering `Unknown` to each call that is over a day old and has no ledger would alarm every call that is booked days ahead.
A claim with the call's first `exp` would let the store tell the two apart, if backends keep it.

**Test,** expected to fail: `known_issue_a_token_that_is_extended_beyond_the_ledger_finds_no_trace_of_mail` (store).
