# A damaged ledger is not replaced if its store sent a snapshot

Status: mended

**Found by** a tester.

**How it showed.** The copy rightly stepped out, and the damaged store stayed. The receiver got none of its mail, and ended unsettled with no error.

**Cause.** `scrub` (`mailbox/src/store/scrub.rs`) needs all three hashes before it asks `is_worse`, and `until_others_agree` never asks it.

**Fix.** A store that needs a snapshot, and finds that the other two differ, reads both (`etcd/audit.rs`). Where they differ, it asks which is at odds with itself: mail has a mark, which now holds its checksum, a mark has a countdown, and the history has a copy.
If just one has lost anything, the other is made leader, and sends the snapshot. The damaged store gives way at its next comparison. A database that has missed a write of mail counts as having lost it, so none is replaced that alone has some.

**Cost.** Four bytes for each key of mail, and a change of leader.

**Tests.** `a_copy_of_a_damaged_leader_is_replaced_by_one_of_the_sound_store` (store), those in `etcd/audit.rs`, and the case `restores/copy_stays.py ledger`.
