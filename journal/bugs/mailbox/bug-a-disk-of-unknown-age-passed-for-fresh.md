# A disk of unknown age passed for a fresh one

Status: mended

**Found by** a tester.

**How it showed.** Testers restored old backups, and a receiver ended `settled` without its mail. One backup was from before the upgrade from `84367a9`. Another was put back while the stores waited at the gate.

**Cause.** A disk with no readable `held` counted as fresh. And a waiting store wrote the time into whatever `held` it found.

**Fix.** A disk that has data and no readable `held` may be a backup. A store renews `held` only while the file is the one that it last wrote, and writes none on an empty disk (`store/age.rs`).

**Cost.** If two stores of `84367a9` are upgraded at once, a possible loss is reported. One at a time is unaffected.

**Tests.** `a_store_does_not_make_fresh_what_is_restored_while_it_waits` and `a_disk_that_was_copied_back_in_any_way_is_stale_at_once` (`store/age.rs`).
