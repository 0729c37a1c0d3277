# A damaged mailbox file crashed its relay at every start

Status: mended

**Found by** a tester.

**How it showed.** A tester cut off the end of `mail.redb`, or zeroed one page. The relay exited at each start, or lost its mailbox's thread.

**Cause.** redb panics at some kinds of damage.

**Fix.** A panic is a failure like any other: the file is closed, and tried again each second. The log says to move it away, and a new one is then made with no restart. The file is still first opened before the relay starts, so a disk that hangs then holds that up.

**Tests.** `a_damaged_file_is_a_failure_until_it_is_moved_away` (mailbox).
