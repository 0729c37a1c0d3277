# Mail for a party that never returns is not delivered

Status: no fix is possible

**How it shows.** A message is acknowledged by the mailbox. Its receiver never joins, or leaves while the mailbox is out of reach, and does not come back.

**Why.** There is nobody to deliver it to, and the sender can't know that when it is stored.

**What was done.** Such a party never ends `settled`, `connect` then exits with 1, and joining again collects the rest. The library waits for the mailbox for 60 s by default, where it waited 25.

**Cost.** A call that ends while the store is down takes that much longer to end.

**Test.** `a_party_that_left_unsettled_gets_the_rest_by_joining_again` and `a_party_that_left_unsettled_gets_the_rest_by_joining_again` in `crates/core/caller/tests/stories/promise.rs`.

**Closed** as a true limit: [nobody to deliver to](../../decisions/testing/twelve-limits.md#nobody-to-deliver-to).
