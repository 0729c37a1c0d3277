# A sound store steps out for a damaged one

Status: mended

**Found by** a tester.

**How it showed.** The damaged store stayed, and was never replaced. The receiver got none of its mail, and no error. It came with [the fix for snapshots](bug-a-snapshot-spread-damage.md).

**Cause.** A copy gave way whenever the other two differed, since hashes don't say which is right. No two nodes then had the same ledger.

**Fix.** Ledgers have checksums, so they can say. A store that has a sender's keys without an intact ledger, which another store has, is damaged. A copy of the other one then stays, and the damaged store gives way at its next comparison.

**Cost.** In that case the stores read each other's mail once, and the copy serves meanwhile.

**Since then** [any damage to mail or to the history](bug-a-damaged-ledgers-store-sends-a-snapshot.md) is told in this way, a fragment's key included. A reading that fails [is made again](bug-a-failed-audit-evicted-a-sound-copy.md).

**Tests.** `a_sound_copy_does_not_give_way_to_a_damaged_ledger` (store), and the case `restores/sound_copy_leaves.py`.
