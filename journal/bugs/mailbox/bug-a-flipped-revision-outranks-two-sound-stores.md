# A database with a flipped revision takes itself for the best

Status: mended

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

**What that left.** A jump that stayed below the commit index still passed for a later write. That store stayed. If a second one then needed a snapshot, the audit chose the damaged database as its source, and the sound one gave way to the two.

**The second fix** has two parts.

- **A store remembers that it was outvoted** (`store/outvoted.rs`). The note lies beside its database until all three agree, and is in its gate's report. A learner then copies the third store, whatever the revisions say.
  etcd's leader also sends snapshots by itself, so such a store hands over the lead. If one gets out first, that copy gives way, and the sound store does not. At a cold start it stands down for a disk that has all of its log.
- **Contents count beside revisions.** The flip may not have been found yet when a disk is lost: comparisons are ten minutes apart. A ledger has a checksum, and only grows. So one that has less than the other node's has missed a write, whatever its revision.
  If the two signs disagree, neither database is the better. Outvoted, the damaged one then gives way by itself, and is kept aside. Beside an empty disk, nothing is copied until the operator decides.

No note is made if the other two databases fail their own checksums. That store is then shown to be the sound one.
If it is the only disk left, it is still the source, and the cell is in doubt.

**Turned down,** by reasoning. To count revisions for nothing when a source is chosen is simpler. But a cell in which one node has only missed writes, as after a restore, would then wait for its operator whenever another needs a snapshot.
A trial of the mailbox on openraft and fjall has no such bug, but would replace the whole store.

**Its cost.** A store that really has what two equally torn databases lack is treated alike. Its log gave that advice before, too. Gates of earlier releases ignore the report's new field.

**Tests.** `a_database_whose_revisions_have_jumped_does_not_outrank_a_sound_one`, `nor_does_one_whose_revisions_have_jumped_only_a_little`, `no_revision_shows_a_sound_database_to_be_at_odds_with_itself` and `revisions_that_have_jumped_on_both_nodes_are_still_compared` (mailbox).
`an_outvoted_database_is_no_source_of_a_snapshot_even_after_a_cold_start` and `an_outvoted_store_gives_up_the_lead` (store).
The cases `databases/jumped.py restart`, also with `BIT=5`, and seed 221 of `databases/random_flips.py` fail without the first fix.
