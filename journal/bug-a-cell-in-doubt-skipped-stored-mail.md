# After a long power cut, stored messages were skipped

Status: partly mended

**Found by** a tester.

**How it showed.** A tester cut the power of two stores for ten minutes. A sender had 200 messages acknowledged and had joined again, and its receiver got 73.

**Cause.** A cell that may have lost mail was treated as one file: no records, no checks, and a jump to the latest stream after 1.2 s. The random histories missed it, because their judge looked away once a store was in doubt.

**Fix.** Doubt only stops the cell from vouching. A record that has gone back is written again, and then a sender stores again all that has had no receipt. In the other order, one history of 20,000 had a later incarnation take itself for the first, and overtake them. The judge now excuses only a message of which no copy can be left. It failed 35 of 1,500 such histories before the fix.

**What is left.** If the sender is gone, a stream ends at its first lost fragment. A fragment does not say whether it begins a message, and the missing ones may yet come in a later stream. Passing the gap could cut a message, or reorder two.

A backup can also bring a message back after a later one was delivered. An old incarnation that knows nothing of the later one is then handed it.

**Test.** `nor_is_it_if_a_copy_is_left_in_a_cell_that_is_in_doubt`, `a_cell_that_is_in_doubt_delivers_…` and `a_sender_stores_again_…` (the caller's stories). Expected to fail: `known_issue_mail_behind_a_lost_fragment_…`.
