# A crash amid the rewriting of a log made its disk pass for an empty one

Status: mended

**Found by** a tester.

**How it showed.** Only by reading, and then in a unit test. It was not shown on real processes.

**Cause.** A gate that mends a log, or gives it another membership, writes a new folder and swaps it in with two renames. Between them there is no log. If that disk was the only backup, its mail was set aside.

**Fix.** A gate that finds both folders and no log makes the second rename, before it reads the disk.

**Tests.** `a_log_outlives_a_crash_between_the_renames_of_its_rewriting`.
