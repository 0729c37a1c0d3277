# One file that had gone back handed out old messages, and said nothing

Status: mended

**Found by** a tester.

**How it showed.** The mailbox's file was put back from a copy that had 20 waiting messages, which had been collected since. A receiver without state and with a window of 4 got all 20 again.
None was marked as a possible repeat, there was no error, and it ended `settled`.

**Cause.** A file told of a loss only to calls from before it was made. An old copy looks like the present file.

**Fix.** After each commit the relay notes the file's clock in `mail.redb.reached`, and in its service's runtime folder, which no restore brings back. A file that is behind either note counts as made afresh.
Earlier calls then get an error, and can't end `settled`. The messages still come again, all marked.

**Cost.** Up to two small writes for each commit, with no sync. Calls that are running when an old file comes back now get that error too.

**What that left.** A whole disk that goes back while its machine is rebooted takes both notes with it. Without `RUNTIME_DIRECTORY`, which the package's unit sets, that needs no reboot. Old messages then came again unmarked.

**The second fix.** No file can tell that from a restart, so it says at each start which calls began before it (`Records::is_reopened`). The library then marks every message that an earlier run may have had, as it does after `Forgotten`. Pages did so already for any one file.
There is no error, since a file acknowledges nothing and so has lost nothing. A message that is sent after its sender has met this run is never marked.

**Turned down.** To tell every earlier call of a loss at each start would put an error in all calls at each restart of that relay.
To mark only for receivers without state would miss a state that was restored with the file, as on one machine. To mark always for one file, as pages do, would mark the first messages of every call in a small fleet.

**Its cost.** Two bytes in such an answer, and needless marks on waiting messages after a restart. A call counts as earlier until 3 s after the start, for its backend's clock. The proxy, the edge and the app must all be upgraded.
A first form made every answer one byte longer. That alone flipped the pinned world `requests-arrive-twice.toml`, which so rests on luck.

**Tests.** `a_file_that_has_gone_back_tells_earlier_calls_and_one_that_was_only_closed_does_not` and `a_file_that_goes_back_with_its_note_has_earlier_calls_mark_their_old_mail` (mailbox),
`old_mail_of_a_file_that_was_opened_again_is_marked_and_later_messages_are_not` (caller), and the cases of `databases/restored_file.py`.
With `WHOLE=1` the note goes back too: 20 of 20 messages came again unmarked before this fix, and none after it.
