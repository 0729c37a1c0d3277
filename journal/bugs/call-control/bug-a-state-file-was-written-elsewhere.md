# A state file that was a link, or had a relative path, was written somewhere else

Status: mended

**Found by** a tester.

**How it showed.** With a link to a lasting volume, that file stayed empty and the next run repeated its messages. A C app that changed its working folder got an old state back.

**Cause.** The log is started afresh by renaming over the path as it was given.

**Fix.** The path is resolved once, when the file is opened. `FILE.printed` goes beside the result.

**Tests.** `the_file_stays_where_its_path_led_when_it_was_opened` (sdk).
