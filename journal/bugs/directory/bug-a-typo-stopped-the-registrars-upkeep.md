# A typo in the operator's file stopped a running registrar's upkeep

Status: mended

**How it showed.** Found by a tester. The operator saved `link_mbps = 2,000`, and three of five voters died, 25 s apart. None was replaced, nothing was logged, and the fleet refused new calls.

**Cause.** Each survey and each amendment began by parsing the operator's file, though it publishes none of its edits.

**Fix.** The registrar remembers the last valid file, and goes by that while the present one can't be read. It logs the mistake, and leaves the file alone. The fleet's own directory would not do in its place: it lacks the operator's tunnels, and the names of unpublished relays.

**Cost.** The corrected file lacks what the registrar has changed meanwhile, so `publish` refuses it and says to start from a relay's copy. A registrar that starts with the typo has no valid file: it logs the mistake, refuses joins with it, and replaces no voter until it is corrected.

**Test.** `a_typo_in_the_operators_file_stops_no_upkeep_and_no_join`, in `crates/runtime/cli/tests/fleet/upkeep.rs`, and `tests/outside/findings/operations/typed_files.py typo`.
