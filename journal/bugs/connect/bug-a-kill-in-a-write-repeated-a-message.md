# A kill during a write to a file repeated a message

Status: mended, by [receipts, and one rule for readers without](../../decisions/clients/receipts-from-the-app.md): the process that outlives a kill now does the write

**Found by** a tester.

**How it showed.** `connect --state S > events` was killed while it wrote a message's line. Its wrapper rotated or read the file, and ran the same command, which printed the message again, 4 times of 4.

**Cause.** Since [a file gets a plain write](bug-runs-overwrote-each-other-in-a-file.md), the line is recorded after that returns. The watcher did nothing for an unrecorded line, and the next run looked in a new, empty file.

**Fix.** The watcher looks for the line through its own descriptor, syncs the file, and records it. The next run waits for that.

**What is left.** The line comes again if the file is also emptied before the watcher, which wakes at the kill, has read it. Renaming or removing the file is safe. Only `sendfile` writes and records at once, and it lost lines.

A second tester found that it also comes again if `connect` may write the file but not read it, as with a log that a supervisor opened. Before the plain write it did not, unless the file was appended to.
Two fixes were weighed, and neither was built, since both can lose a line if runs share the file: `sendfile` for such a file, and taking a moved offset for the line.

**Tests.** `the_watcher_records_a_line_that_a_kill_left_unrecorded_in_a_file` in `printer.rs`, and `endings/killed_in_a_write.py` among [the findings' cases](../../../tests/outside/findings/README.md).
Expected to fail: `known_issue_a_file_that_is_emptied_before_the_watcher_looks_hides_a_line`, and `endings/line_not_found.py unreadable`.
