# A cell that was never published was taken for retired

Status: mended

**Found by** a tester.

**How it showed.** A tester added a cell, started its stores, had to fetch a colleague's directory, and ran `meshline fleet` again. It said that the cell "was retired".

**Cause.** A cell with folders and no entry was taken for one that had been removed.

**Fix.** `hosts.applied` notes the cells that are yet to be published. They are added again with the files that they have, and so are relays whose names are still free.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_cell_that_was_never_published_is_added_again_with_the_same_files`.
