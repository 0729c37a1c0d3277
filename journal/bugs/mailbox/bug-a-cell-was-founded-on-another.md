# A new cell could be founded at the addresses of one in use

Status: mended

**Found by** a tester.

**How it showed.** `meshline fleet` took the lines of a running cell under a new number. Copying the new folders to those hosts would have locked the first cell's proxies out.

**Cause.** Nothing compared two cells' addresses.

**Fix.** A new cell with a node where a listed one has one is refused.

**Tests.** `a_new_cell_is_not_founded_on_the_stores_of_one_that_is_in_use`.
