# A mailbox file that was first made on a full disk never worked

Status: mended

**Found by** a tester.

**How it showed.** A tester started a relay on a full disk, and then made space. Senders were still told that it was full, even after a restart.

**Cause.** redb made the file in place, and left it with a length and no header.

**Fix.** The file is made under another name, and renamed. One that an earlier version left like that must be moved away.

**Tests.** `a_file_that_was_first_made_on_a_full_file_system_works_once_there_is_space` (store).
