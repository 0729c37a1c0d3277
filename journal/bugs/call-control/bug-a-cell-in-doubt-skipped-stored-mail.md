# After a long power cut, stored messages were skipped

Status: mended, but for mail behind a lost fragment, for which no fix is possible

**Found by** a tester.

**How it showed.** A tester cut the power of two stores for ten minutes. A sender had 200 messages acknowledged and had joined again, and its receiver got 73.

**Cause.** A cell that may have lost mail was treated as one file: no records, no checks, and a jump to the latest stream after 1.2 s. The random histories missed it, because their judge looked away once a store was in doubt.

**Fix.** Doubt only stops the cell from vouching. A record that has gone back is written again, and then a sender stores again all that has had no receipt. In the other order, one history of 20,000 had a later incarnation take itself for the first, and overtake them. The judge now excuses only a message of which no copy can be left. It failed 35 of 1,500 such histories before the fix.

**What is left.** If the sender is gone, a stream ends at its first lost fragment. Puts overtake each other, so a backup can hold message 3 without message 2. Two histories then leave the same bytes in the cell:

| message 2 | the receiver must |
|---|---|
| was stored after the backup, and both were acknowledged | deliver 3, as 2 is gone |
| was never stored, and its sender was killed holding both | wait: the sender may resume, and 2 must come first |

Only the sender's state tells them apart. To pass the gap in the second would lose message 2, and the receipt for 3 would acknowledge it.

A backup can also bring a message back after a later one was delivered. An old incarnation that knows nothing of the later one is then handed it.

**Test.** `nor_is_it_if_a_copy_is_left_in_a_cell_that_is_in_doubt`, `a_cell_that_is_in_doubt_delivers_…` and `a_sender_stores_again_…` (the caller's stories). Tests of the limit: `mail_stops_at_a_lost_fragment_once_its_sender_is_gone_and_the_receiver_is_told`.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
