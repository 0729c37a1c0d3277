# A snapshot copied a flipped bit, and the two copies outvoted the sound one

Status: mended

**Found by** a tester.

**How it showed.** A tester kept a follower off for 10,500 writes, and flipped a bit of a message on the leader. The follower came back with that damage, and the third store was then replaced for differing. No sound copy was left.

**Cause.** A disk that was over 10,000 entries behind was wiped, and etcd sent it the leader's database unchecked. The comparison of hashes took that for a second opinion.

**Fix.** A disk with a log is lent all that it lacks, so it builds its own database. A learner that needs a snapshot first waits until the other two have the same hash.
etcd also sends snapshots by itself, to a follower that was paused. The gate sees that in the log, and reports a copy until all three agree. A copy outvotes nobody, and steps out if the other two differ.

**Cost.** Two databases that differ [mostly show which is damaged](bug-a-damaged-ledgers-store-sends-a-snapshot.md). If both are, or the damage is to a fragment that an earlier proxy wrote, or to bytes that the mailbox does not use, the cell has no node to spare until that expires or the operator decides. A copy that etcd made serves until it has been hashed twice.

**Tests.** `a_store_that_was_off_for_long_does_not_copy_the_leaders_damage` and `a_snapshot_and_its_sender_do_not_outvote_the_sound_copy` (store).
Expected to fail: `known_issue_a_store_that_needs_a_snapshot_stays_out_beside_two_damaged_databases`.
