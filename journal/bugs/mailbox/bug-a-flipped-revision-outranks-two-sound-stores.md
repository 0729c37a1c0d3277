# A database with a flipped revision takes itself for the best

Status: open

**Found by** [random flips](../../experiments/random-flips-and-restores.md), once in 300.

**How it shows.** Seed 221 flipped a bit in the highest byte of a revision's key, and all three stores were started. All mail was delivered, but after 150 s the stores were not alike.
The damaged one had logged that the other two lack what it has, and advised starting the cell from its disk alone. To do that would give up both sound copies.

**Cause,** by reading. Of two intact ledgers that differ, the audit takes the one with the higher revision for the later (`losses_at` in `etcd/audit.rs`). After such a flip all of a node's new revisions are too high, so a ledger that has missed a write there still seems to be the later one.

**What would mend it.** Revisions must not be compared between nodes that are out of step. That was not tried.

**Tests.** Expected to fail: `known_issue_a_database_whose_revisions_have_jumped_outranks_a_sound_one` (mailbox). It shows that rule on a model of two databases.
