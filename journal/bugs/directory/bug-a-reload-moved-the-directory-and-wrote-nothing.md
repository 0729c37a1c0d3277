# A reload took a new place for the directory, and wrote nothing there

Status: mended

**Found by** a tester.

**How it showed.** Each relay's `directory` was pointed at an empty folder. `deny` said that all had the denial on disk. After a power cut the user was admitted.

**Cause.** A relay remembered which version it had stored, and not where.

**Fix.** When the path changes, it counts nothing as stored, and writes the directory and its promise there. Its proxies' marks [follow too](../mailbox/bug-a-mark-froze-when-its-directory-moved.md).

**What the first fix got wrong.** The writer looked at the path once a second, and until then the relay still said "on disk". A tester's run of all the cases showed that. A reload now wakes it.

**Tests.** `a_relay_whose_directory_is_moved_by_a_reload_keeps_its_denials` (fleet), and `procedures/procedures.py moved-state`.
