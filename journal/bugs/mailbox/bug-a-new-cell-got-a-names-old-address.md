# A new cell got the address that a store's name once had

Status: mended

**Found by** a tester, in the code.

**How it showed.** A cell was drafted while a store's DNS entry was wrong. The entry was corrected, and the cell was listed again under a new number. It got the wrong address too.

**Cause.** `hosts.applied` keeps each name's first address, so that DNS moves no store. It did so whichever cell the name was for.

**Fix.** A store's name is looked up again for a cell that has yet to be founded. One that has been keeps its addresses, since its certificates name them and its stores may be running.

**Tests.** `a_new_cell_does_not_get_the_address_that_a_stores_name_once_had` (fleet).
