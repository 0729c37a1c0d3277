# Slow writes went to ever farther proxies

Status: partly mended

**How it showed.** In the outside story `late_or_twice` on seed 395183, with a cell on three continents, stored messages came at one in 2.5 to 3 s, long after the last fault.
Five calls of twelve still had acknowledged messages waiting 75 s after their hang-up. With no fault, 12 messages to Singapore took 21 writes at five proxies.

**Cause.** Each stored message takes a write of the receiver's record. Every request was sent again after 600 ms, and each retry moves the party to the next proxy for good.
Where a healthy write takes longer, a party moved on with every write, to proxies that were slower still.

**Fix.** A party times its puts and its fetches (`control/post.rs`), and waits twice the shorter of the last two times: at least 600 ms, and at most 3 s. One slow answer, as after a failure, therefore does not slow the next failover.
Those 12 messages now took 14 writes.

**Cost.** Where requests take over 300 ms, a dead proxy or a lost request is noticed later, after up to 3 s. The first slow requests still move a party on by a proxy or two.

**What is left.** With this fix `late_or_twice` held in one run of two on that seed, both on busy cores. In the other, four calls had not ended: a write took about 1.1 s, and many messages took two.
A party whose own messages were being delivered too began a write for their receipts just before its app had dealt with the next message.
While messages wait, the next write now waits up to 100 ms for the app. The outside story has since held in two runs of two, on other seeds. That seed was not run again, and one write for each message may still be too slow for it.

**Tests.** `a_write_that_is_only_slow_…` and `a_stored_message_takes_one_write_…` in `crates/core/caller/tests/stories/stores.rs`. `a_proxy_that_fails_is_left_…` holds failover to its limit.
What is left is the pace of [one write for each message](bug-a-fetch-between-every-two-writes.md). `known_issue_a_receiver_stays_behind_…` shows that for a burst. Only the outside story shows it for stored messages.
