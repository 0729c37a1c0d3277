# `relay --check` passes a configuration that can't start

Status: mended

**Found by** a tester.

**How it showed.** It exited with 0 for one endpoint, for `quota = 0`, and for a missing certificate of the cell. The relay then exited with 2.

**Cause.** Those are checked only in `open_mailboxes` (`daemon/src/run.rs`).

**Fix.** They are checked with the other settings, and so at each reload too. `--check` and a start call one function, so it also passes a relay that would take its directory from a seed. A node that is listed twice is now refused too, since it would confirm itself.

**Tests.** `a_proxys_mark_follows_its_directory_and_a_check_finds_what_a_start_would` (fleet), and the cases `upkeep/check_passes_what_can_not_start.py` and `fleet/reports.py check`.
