# Comparing databases stalled a large cell, and kept an emptied store out

Status: mended

**Found by** a tester.

**How it showed.** With 400,000 keys, messages were held up for 2 s after a follower's restart, and every ten minutes. With a million it was 12 s.
At ten writes a second, a store with an empty disk had not begun to join after 90 s, in three runs of four, and the cell stalled throughout.

**Cause.** A node applies no write while it makes a hash on request, and all three were asked at once. Good hashes were also thrown away unless a write came just before them, or none came during them.

**Fix.** etcd 3.7 makes a hash in each compaction, a few keys at a time, and keeps it. A comparison now orders a compaction, and asks for its hash (`store/hashes.rs`).
It orders a second one before it asks, since a node that lacks the hash of its *last* compaction would stall to make one. With etcd 3.4 the first good hashes are kept.

**Cost.** Two compactions and about ten entries of the log for each comparison, also in an idle cell. A comparison takes longer.
With two million keys on five shared cores, no message waited over 0.13 s during a rejoin, or 0.05 s after a restart (one run each).

**What is left.** etcd 3.4.23 keeps no hashes, so a large cell on it still stalls. That branch was not run.
A comparison's entries end etcd's refusal of writes after a snapshot, so [two tests hardly meet that](../tests/bug-two-tests-hardly-meet-a-refusal-of-writes.md).

**Tests.** `a_comparison_holds_up_no_write` (store), and the cases of `databases/hash_stall.py`.
