# A kill repeated the first message in a file that had been emptied

Status: mended

**Found by** a tester.

**How it showed.** The file of `connect --state S > events` was emptied, as by logrotate's `copytruncate`. A kill during the next write repeated that message, 4 times of 4.

**Cause.** The line [was looked for](bug-a-kill-in-a-write-repeated-a-message.md) from the file's size on. But it went to the descriptor's old offset, behind a hole of zeros, which were taken for a part of it.

**Fix.** Unless the file is appended to, the search begins at the offset, if that is beyond the end.

**Tests.** `a_line_is_found_in_a_file_that_was_emptied_before_it` in `printer.rs`, and `endings/line_not_found.py copytruncate` among [the findings' cases](../../../tests/outside/findings/README.md).
