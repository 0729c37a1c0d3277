# A witness that could not be written hid a restore

Status: mended

**Found by** a tester.

**How it showed.** A tester put the witnesses where the guide's example had them, which the package's unit makes read-only. Nothing was logged, and after a restore a receiver ended `settled` without its mail. A new cell's stores exited.

**Cause.** The error was dropped if the file existed, and ended the store if it did not.

**Fix.** The store logs it and serves on. Its disk then has no age, and nor has any backup of it, so a start of two such stores reports a possible loss. The same goes for a witness that is missing or torn.
The unit has a second writable folder, which the example uses.

**Cost.** That report also comes if two stores are first given witnesses in one restart.

**Tests.** `witnesses_that_can_not_be_written_stop_no_store_and_hide_no_restore` (store), and `a_disk_whose_witness_is_missing_or_torn_is_stale` (`store/age.rs`).
