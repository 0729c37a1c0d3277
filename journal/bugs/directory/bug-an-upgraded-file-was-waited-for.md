# After an upgrade, new calls still waited for the one-file mailbox

Status: mended

**Found by** a tester.

**How it showed.** A tester upgraded the default fleet of `84367a9`, ran `meshline fleet` and `publish`, and killed the file's relay. A new call had media and no messages.

**Cause.** `meshline fleet` wrote [`one_file`](../mailbox/bug-new-calls-waited-for-one-file.md) only on a fleet's first run.

**Fix.** Every run adds it to a cell whose proxy's folder shows a file, and says so. The runbook's upgrade has that step.

**Cost.** Relays of `84367a9` refuse a directory with that key, so it must be published after the last of them is upgraded.

**Test.** `a_file_that_an_earlier_version_listed_comes_to_say_that_it_is_one` (daemon).
