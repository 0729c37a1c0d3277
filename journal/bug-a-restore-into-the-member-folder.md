# A restore into etcd's existing folder is not noticed

Status: mended

**Found by** a tester.

**How it showed.** After `cp -a backup/member/* data/member/` on all three, the receiver got no mail and no error.

**Cause.** A store looked at when the folder `member` had changed, and not at what is in it.

**Fix.** The last file of the log counts too. It is a copy if a tool has set its time, or if it was written over a minute after the store last ran.

**What is left.** A copy that keeps no times, of those files alone and within that minute, is left to the witnesses and the proxies.

**Tests.** `a_disk_that_was_copied_back_in_any_way_is_stale_at_once` and `a_log_that_was_written_long_after_its_store_stopped_is_a_copy` (`store/age.rs`), and the case `restores/restores.py inside`.
