# One file that had gone back handed out old messages, and said nothing

Status: partly mended

**Found by** a tester.

**How it showed.** The mailbox's file was put back from a copy that had 20 waiting messages, which had been collected since. A receiver without state and with a window of 4 got all 20 again.
None was marked as a possible repeat, there was no error, and it ended `settled`.

**Cause.** A file told of a loss only to calls from before it was made. An old copy looks like the present file.

**Fix.** After each commit the relay notes the file's clock in `mail.redb.reached`, and in its service's runtime folder, which no restore brings back. A file that is behind either note counts as made afresh.
Earlier calls then get an error, and can't end `settled`. The messages still come again, all marked.

**Cost.** Up to two small writes for each commit, with no sync. Calls that are running when an old file comes back now get that error too.

**What is left.** A whole disk that goes back while its machine is rebooted takes both notes with it. Without `RUNTIME_DIRECTORY`, which the package's unit sets, that needs no reboot. Telling every earlier call of a loss at each start would cover that, at the price of an error in all calls at each restart of that relay.
A better way, not tried: the file says which calls began before it was opened, and receivers without state mark all of their mail. That needs a new field, in the library and in pages.

**Tests.** `a_file_that_has_gone_back_tells_earlier_calls_and_one_that_was_only_closed_does_not` (mailbox), and the cases of `databases/restored_file.py`. Expected to fail: `known_issue_a_file_that_goes_back_with_its_note_tells_nobody`.
