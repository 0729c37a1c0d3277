# A typo in the operator's file stopped a running registrar's upkeep

Status: mended

**How it showed.** Found by a tester. The operator saved `link_mbps = 2,000`, and three of five voters died, 25 s apart. None was replaced, nothing was logged, and the fleet refused new calls.

**Cause.** Each survey and each amendment began by parsing the operator's file, though it publishes none of its edits.

**Fix.** The registrar remembers the last valid file, and goes by that while the present one can't be read. It logs the mistake, and leaves the file alone. The fleet's own directory would not do in its place: it lacks the operator's tunnels, and the names of unpublished relays.

**Cost.** The corrected file lacks what the registrar has changed meanwhile, so `publish` refuses it and says to start from a relay's copy.

**What the first fix left.** A registrar that started with the typo had no valid file, and did nothing. Each command that writes the operator's file now keeps a copy, `directory.toml.last-valid`, from which it starts.

**Test.** `a_typo_in_the_operators_file_stops_no_upkeep_and_no_join` and `a_registrar_that_starts_with_a_typo_keeps_the_fleet_up_and_lets_hosts_join`, in `crates/runtime/cli/tests/fleet/upkeep.rs`, and `tests/outside/findings/operations/typed_files.py typo`.
