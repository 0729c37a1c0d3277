# Runs of `connect` overwrote each other's messages in a file

Status: mended

**Found by** a tester.

**How it showed.** Four runs printed to one file that a script had opened with `>`. 41 of 1,600 messages were not in it, though they were called delivered.

**Cause.** `sendfile` reads a file's offset, writes, and sets it, without the lock that `write` takes. Two runs wrote at the same place.

**Fix.** Every file gets a plain write, as one that is appended to always did. After a kill, the next run looks for the line there.

**Tests.** `runs_that_share_a_file_and_its_offset_overwrite_no_line`, and `endings/shared_file.py` among [the findings' cases](../../../tests/outside/findings/README.md).
