# A database with a flipped revision takes itself for the best

Status: partly mended

**Found by** [random flips](../../experiments/random-flips-and-restores.md), once in 300.

**How it showed.** Seed 221 flipped a bit in the highest byte of a revision's key, and all three stores were started. All mail was delivered, but after 150 s the stores were not alike.
The damaged one had logged that the other two lack what it has, and advised starting the cell from its disk alone. To do that would give up both sound copies.

**Cause.** Of two intact ledgers that differ, the audit took the one with the higher revision for the later (`losses_at` in `etcd/audit.rs`). After such a flip all of a node's new revisions are too high, so a ledger that has missed a write there still seemed to be the later one.

**Fix.** An entry of the log makes one revision at most. So a revision beyond the other node's commit index is damaged, and its entry counts as never written. That store then gives way.
A node whose own revision is beyond its index sets no such bound, so a cell that was started from a damaged disk is judged as before.

The advice is now given only if the other two databases are at odds with their own checksums and marks. If only revisions speak against them, the store stays, `MeshlineStoreOut` fires, and the log says to move this store's disk away and keep it.

**Turned down,** by reasoning. To compare no revisions between nodes that are out of step would blind the audit, since every node that has missed a write is out of step.
etcd's count of a key's writes begins again when the key is deleted, as a ledger is when it is shelved. It would blame sound nodes.

**Cost.** Two more small requests for each page and each key that differ. No format changes.

**What is left.** A jump that stays below the commit index still passes for a later write. In a quiet cell that store stays until the operator replaces it.
If a second store needs a snapshot meanwhile, the damaged database can be chosen as its source, and the sound one can then give way to the two.

**Tests.** `a_database_whose_revisions_have_jumped_does_not_outrank_a_sound_one`, `no_revision_shows_a_sound_database_to_be_at_odds_with_itself` and `revisions_that_have_jumped_on_both_nodes_are_still_compared` (mailbox).
The cases `databases/jumped.py restart`, also with `BIT=5`, and seed 221 of `databases/random_flips.py` fail without the fix.
Expected to fail: `known_issue_a_database_whose_revisions_have_jumped_a_little_outranks_a_sound_one` (mailbox).
