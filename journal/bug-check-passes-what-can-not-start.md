# `relay --check` passes a configuration that can't start

Status: open

**Found by** a tester.

**How it showed.** It exited with 0 for one endpoint, for `quota = 0`, and for a missing certificate of the cell. The relay then exited with 2.

**Cause.** Those are checked only in `open_mailboxes` (`daemon/src/run.rs`).

**Still to try.** This is untried. Check them in `Settings::load`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/check_passes_what_can_not_start.py endpoint`, `upkeep/check_passes_what_can_not_start.py limits`, `upkeep/check_passes_what_can_not_start.py certificate` and `fleet/reports.py check`.
