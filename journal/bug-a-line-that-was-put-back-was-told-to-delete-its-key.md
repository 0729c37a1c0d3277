# A line that was put back was told to delete its key

Status: partly mended

**Found by** a tester.

**How it showed.** A tester took out a joined host's line, ran `meshline fleet`, and put it back before publishing. The command said to delete the host's key.

**Cause.** The operator's file records a removal at once, and the command can't tell whether that has been published.

**Fix.** It says to fetch the directory and run again, which keeps the relay's name and key. To list the key again unasked could undo a colleague's removal of it.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_line_that_is_put_back_is_told_how_to_undo_its_removal`.
