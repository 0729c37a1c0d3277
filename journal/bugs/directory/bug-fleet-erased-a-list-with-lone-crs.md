# `fleet` erased a list of hosts that was saved with lone CRs

Status: mended

**How it showed.** Found by a tester. `fleet` read every host, exited with 0, and left only the serial's line in `hosts`.

**Cause.** The list's reader ended a line at CR or LF, and the serial's reader only at LF. That took the whole file for the serial's line, which is replaced.

**Fix.** `document::lines` splits lines for both, for the registrar's edits, and for the line numbers in messages.

**Cost.** None. Lines that a command adds still end in LF.

**Test.** `the_list_keeps_its_lines_however_they_end_and_a_mistake_has_its_lines_number`, in `crates/runtime/cli/tests/fleet/saved_files.rs`, and `tests/outside/findings/operations/typed_files.py cr`.
