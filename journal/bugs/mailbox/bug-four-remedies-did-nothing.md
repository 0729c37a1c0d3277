# Four remedies for a cell that stays down did nothing as they were written

Status: mended

**Found by** a tester.

**How it showed.** A tester restored or emptied disks as the manual said, while their stores waited at the gate. The cell was still down 30 s later.

**Cause.** The gate reads its disk once for each visit, and neither the manual nor the log said to restart it.

**Fix.** Both now say to stop the store first. The gate does not read the disk again while it waits, since it could then start from a restore that is half done.

**Tests.** None of its own: the store's tests stop a store before they change its disk.
