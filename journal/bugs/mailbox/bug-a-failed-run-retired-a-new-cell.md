# After a failed run, a new cell "was retired"

Status: mended

**Found by** a tester.

**How it showed.** A tester made the run that adds a cell fail, or killed it. Every later run refused that cell's number.

**Cause.** The stores' folders were written before the note that the cell is unpublished, and folders without that note are those of a retired cell.

**Fix.** The note is written first. The next run writes the folders that are missing, under the authority that was saved.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_cell_whose_run_failed_halfway_is_finished_by_the_next`.
