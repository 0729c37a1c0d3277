# A restarted sender's messages overtook its earlier ones

Status: mended

**How it showed.** With the stores paused for 4 s, the receiver got "second" and then "first". Both were acknowledged.

**Cause.** A new stream waited 2 s for the mailbox, and then went ahead.

**Fix.** It waits until the mailbox answers. Without that, neither party can tell a first incarnation from one that follows another with stored messages, and saved state proves nothing. The wait is skipped if the app declares a first join, and is short if the mailbox is known to acknowledge nothing.

**Cost.** This is a loss of availability. While a call's cell is down, out of reach or full, a party that joins or restarts can't send messages. Its media and its hang-up are not held up, and nor are calls that were under way.

**Test.** `a_later_stream_does_not_overtake_while_the_store_is_down` in `crates/core/caller/tests/stories/promise.rs`, and `histories.rs`.
