# One file that answered nobody looked well

Status: mended

**Found by** a tester.

**How it showed.** The start of `mail.redb` was zeros. `status` exited with 0, no alert fired, and senders were told that the disk was full.

**Cause.** Only a cell could be down, and each of the file's I/O errors was taken for a full disk.

**Fix.** Only an error for lack of space is `DiskFull`. A file whose commits fail for another reason is down, and answers no put.

**Tests.** `a_file_that_can_not_be_opened_is_down_and_not_full` (mailbox), and the case `databases/cell_down.py file`.
