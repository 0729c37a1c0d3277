# A damaged store's last write was dropped

Status: mended

**Found by** a tester, from reading the code.

**How it showed.** etcd could not start from the highest disk, and a second had gone back to a young snapshot. The cell started from the third, without the last acknowledged fragment, and vouched for that.

**Cause.** A disk stood down for one that had all that it knew to be committed. A log learns that of its last entry only with the next.

**Fix.** Only its database is damaged, so the store that starts first copies the rest of its log. Terms need no more care: with all three logs there, the higher of the other two has every entry that is on two disks.

**Test.** `the_last_write_in_a_damaged_stores_log_is_kept_though_its_second_disk_has_gone_back` (store).
