# `deny` and `join` destroyed an edit that was saved while they ran

Status: mended

**Found by** a tester.

**How it showed.** A tester saved an edit during either command. It was gone, and `publish` then succeeded without it. Any `deny` also dropped the file's comments.

**Cause.** The file was written afresh from the copy that was read at the start.

**Fix.** It is read again, amended in place, and compared once more just before it is replaced. If it can't take the amendment it keeps its old head, so it can't be published.

**What is left.** Editors take no lock, so the microseconds between the last comparison and the rename remain.

**Tests.** In `cli/tests/fleet/amending.rs`: `an_edit_that_is_saved_while_a_denial_runs_is_kept`.
