# While the cell is down, no message is handed over on a path that is slower than the media's deadline

Status: open

**Found by** a tester, who attacked the lease on handing over. It is that fix's bug: `cc437d93` delivers them.

**How it shows.** Both last miles grow to 230 ms, so that all media is late, and the cell goes down. A message then does not come, with no error. It is not acknowledged, and both parties end unsettled.

**Cause,** by reading. A note that is older than the media's deadline is no proof that this run is the latest.

**Tried.** Nothing. The lease stays, since the bug that it mends repeated messages unmarked.

**Test.** Expected to fail: `endings/late_notes.py`.
