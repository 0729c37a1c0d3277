# A proxy's mark froze when a reload moved `directory`

Status: mended

**Found by** a tester.

**How it showed.** The new `cell-N.mark` was never written again, so after a restart the proxy would miss a restore to any later backup. If the old folder was deleted, no mark was written, and nothing said so.

**Cause.** The mark was copied once, and the running proxy kept its old path.

**Fix.** A reload gives the proxy its new path, and the copy is gone. A mark that can't be written is logged.

**Test.** `a_proxys_mark_follows_its_directory_and_a_check_finds_what_a_start_would` (fleet).
