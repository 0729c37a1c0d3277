# A party with an expired token can't settle if its hang-up was not recorded

Status: mended

**How it showed.** In one of 60,000 fresh random histories with expired tokens (seed 6018010). B hung up, and was paused before its record had the goodbye. Its token then expired, and it lost its state.
A heard of the hang-up, and recorded its own goodbye behind 13 messages that were never acknowledged or delivered. Each later run of B collected, and ended as `refused` and unsettled.
B had all that was acknowledged, so nothing is lost. It is only never told so.

**Cause,** as far as it was traced. To settle, a party needs a goodbye in its own record. A run with an expired token says one only to repeat its own, which was lost, or to answer the other party's.
That one is behind messages that never come, so the run leaves without answering it.

**Fix.** Such a run answers a recorded goodbye once the mailbox has brought nothing for 5 s (`awaits_last_mail` in `caller/src/ending.rs`).
To answer as soon as the mailbox is empty would cut off a sender that is still storing its last messages.

**Test.** `a_party_with_an_expired_token_settles_though_…` in `crates/core/caller/tests/stories/histories.rs` has that seed, and a story that needs no seed.
