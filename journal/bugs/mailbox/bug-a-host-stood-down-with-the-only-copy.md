# A host stood down though its sound disk had the only copy

Status: mended

**Found by** a tester.

**How it showed.** A tester killed the host's etcd at three starts, and emptied the other disk that had the mail. The store that lagged hosted alone, and the host's disk was wiped.

**Cause.** The host went by the other disks as they were when it last hosted. It also counted starts in which etcd never exited, and took SIGKILL for damage.

**Fix.** A node reports its log together with its doubt, and `plan::candidates` decides from the same visits as the plan. Only etcd's own exits count, three in a row. If a third voter's log is missing, the stand-in must have every entry, and not only those known to be committed.

**Tests.** `an_etcd_that_is_killed_again_and_again_keeps_its_disk` (store) and `an_unfit_disk_stands_down_only_for_one_that_has_its_mail` (mailbox).
