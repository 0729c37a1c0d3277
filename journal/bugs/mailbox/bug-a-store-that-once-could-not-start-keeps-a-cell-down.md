# A store that once could not start keeps a cell with one garbled disk down

Status: mended

**Since this was written.** [The host now starts alone first](../../decisions/mailbox/a-host-starts-alone-first.md), and a disk that fails stands down however many others have.

**Found by** a tester.

**How it showed.** One store's peer port was taken for a while. The other two lost power, and one's database was garbled. After the port was free the cell stayed down, until the first store was restarted. Nothing was lost.

**Cause.** That store has no vote, so it is never invited, and counts as unfit for ever. With two unfit stores, the garbled one does not stand down.

**Fix.** None has been tried. Only voters could count as unfit.

**Tests.** Expected to fail: `restores/stale_unfit.py`.
