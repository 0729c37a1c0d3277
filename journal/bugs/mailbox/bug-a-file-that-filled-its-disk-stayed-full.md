# A file that had filled its disk stayed full

Status: mended

**Found by** a tester.

**How it showed.** A one-file mailbox filled its own disk. After all its mail had expired it still answered `DiskFull`, in about one fleet of four.

**Cause.** redb copies each page that it changes, so a deletion needs space too.

**Fix.** Puts leave 256 KiB of the disk free. When there is no more than that, the file is compacted, which gives back what has expired. Smaller deletions alone were tried first, and did not help.

**Cost.** A file refuses mail a little sooner. While it is full it answers nothing during a compaction, for a tenth of the time at most. If something else takes that last space too, it stays full until some is freed.

**Tests.** `a_file_that_has_filled_its_disk_takes_mail_again_once_that_has_expired` (`embedded.rs`), and the case `stores/full_file.py itself`.
