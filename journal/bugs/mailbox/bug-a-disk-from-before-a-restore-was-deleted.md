# A disk from before a restore was deleted with the last copy of its mail

Status: mended

**Found by** a tester.

**How it showed.** etcd's `member` folder was restored at all three stores. The former folders were later put back, one at a time. Each was set aside, and deleted a second later.

**Cause.** The file `history` is outside `member`, so the former folder had the label of the present history. Within one history, a longer log with the same members was taken to have all of a shorter one.

**Fix.** As a store begins to serve, it notes in `member` the date that the cell has for its history. A proxy that records a loss changes that too. And a log that has another entry in place of the disk's last does not descend from it, whatever the labels say (`store/scrub.rs`).

**The same mistake elsewhere,** by reading only. `etcdutl snapshot restore` gives a database a log of three entries, which was taken to hold no mail, and deleted at a founding. The cell now [starts from such a disk](bug-a-backup-of-running-stores-lost-later-mail.md).

**Tests.** `a_short_log_with_a_snapshot_may_stand_for_mail` and `a_folder_from_before_a_restore_is_kept_aside` (store), `a_longer_log_does_not_descend_from_one_whose_entry_it_has_replaced` (`store/wal/`), and the case `restores/undone.py aside-deleted`.
