# A restore into etcd's existing folder is not noticed

Status: mended

**Found by** a tester.

**How it showed.** After `cp -a backup/member/* data/member/` on all three, the receiver got no mail and no error.

**Cause.** A store looked at when the folder `member` had changed, and not at what is in it.

**Fix.** The last file of the log counts too. It is a copy if a tool has set its time, or if it was written over a minute after the store last ran.

Times missed a plain `cp -r` within that minute, and any copy while the store waited. So a store also notes in `reached`, beside `member`, how far its cell has committed. The highest log is compared with that as with a witness.
A store that waits reads its log again when the file changes.

**What is left.** The note is written four times a second. A copy that takes back only what came since is left to the times, and to the proxies.

**Tests.** `a_disk_that_was_copied_back_in_any_way_is_stale_at_once` and `a_log_that_was_written_long_after_its_store_stopped_is_a_copy` (`store/age.rs`), `a_plain_copy_into_etcds_folder_is_noticed_at_once_even_while_its_store_waits` (store), and the case `restores/restores.py inside`.
