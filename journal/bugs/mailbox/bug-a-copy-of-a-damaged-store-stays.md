# A copy of a damaged store stays, and the sound store freezes

Status: mended

**Found by** a tester.

**How it showed.** The damaged store restarted, and so got one revision ahead. Its copy never stepped out, and it was not replaced. The sound store said `serving`. With the damaged one stopped, a receiver got none of its mail, and ended unsettled with no error.

**Cause.** `all_hashes` (`mailbox/src/store/scrub.rs`) gives a verdict only if this node is out of step with both others. A copy is in step with its sender, so it never has one. The sound store stays, since one of the others is a copy.

**Fix.** The revisions had parted because the damaged store gave the cell a first history again, and only its own node took that write. A store that has the copy `d` of the history no longer does,
and each conditional write of the history puts a key where it fails. (At first that made every start write, which a full cell refused: the case `restores/two_versions.py full-upgrade`.) Stores are also compared in pairs if any two are out of step. The copy then [makes way for one of the sound store](bug-a-damaged-ledgers-store-sends-a-snapshot.md).

**Tests.** `any_flipped_bit_of_mail_or_of_the_history_is_blamed_on_its_database_and_none_on_the_other` (`etcd/audit.rs`), and the case `restores/copy_stays.py history`.
