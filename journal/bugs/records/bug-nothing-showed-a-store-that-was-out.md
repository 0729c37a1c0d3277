# No alert, and no line of `status`, showed a store that was out

Status: mended

**Found by** a tester, from the code.

**How it showed.** A cell serves with two stores, so one could stay out for weeks. The next fault then stopped the cell, or left its mail on one disk.

**Cause.** Only that store's log and its gate's port said so.

**Fix.** Each proxy already asks all three whether they serve. It now reports how many do not: in `meshline status`, and as `meshline_mailbox_stores_out`, on which `MeshlineStoreOut` warns.

**Test.** `stores_that_do_not_serve_show_in_the_status_and_the_metrics` (fleet).
