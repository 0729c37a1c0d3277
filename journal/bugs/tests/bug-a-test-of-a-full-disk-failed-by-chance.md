# A test of a full disk failed by chance

Status: mended

**Found by** a run of the tests.

**How it showed.** `a_file_that_was_first_made_on_a_full_file_system_works_once_there_is_space` failed once on busy cores: its first put was taken.

**Cause.** Probably this, though it was not reproduced. The test filled the disk again as soon as the store's reserve had no name. A file's name goes before its space is free, so that space could come free after the filling.

**Fix.** The test holds the reserve open, so that its space stays taken. Its assertions are unchanged.

**Tests.** That test.
