# A crash amid the rewriting of a log made its disk pass for an empty one

Status: mended

**Found by** a tester.

**How it showed.** By reading at first. A second tester killed a store between the two renames, and its cell stayed down.

**Cause.** A gate that mends a log, or gives it another membership, writes a new folder and swaps it in with two renames. Between them there is no log. If that disk was the only backup, its mail was set aside.

**Fix.** A gate that finds both folders and no log makes the second rename, before it reads the disk, or rewinds the log of a torn database.

**Tests.** `a_log_outlives_a_crash_between_the_renames_of_its_rewriting`, `such_a_log_can_be_rewound_too`, and `restores/rewrite_crash.py`.
