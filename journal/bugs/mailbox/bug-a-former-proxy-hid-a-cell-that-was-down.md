# A former proxy hid a cell that answered no caller

Status: mended

**Found by** a tester.

**How it showed.** A relay was taken out of a cell's `proxies`, and kept its `[[mailbox]]`. The remaining proxy then lost its way to the stores. `status` exited with 0, and no alert fired.

**Cause.** The former proxy still reported that the cell served, and one such report is enough.

**Fix.** A relay reports only on the cells whose proxy it is (`proxy::listed`).

**Tests.** `a_former_proxy_does_not_speak_for_its_cell` (fleet), and the case `databases/cell_down.py former`.
