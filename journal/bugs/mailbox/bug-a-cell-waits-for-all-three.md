# A cell that has had two nodes down waits for all three

Status: no fix is possible

**How it shows.** Two nodes crash, and one of them returns. Two of three are running, yet the cell answers nothing until the third is back. etcd exits when its file system is full, and that node counts as down.

**Why.** The node that returned may have an old disk, and can't know it. The one that stayed may have lagged. Then only the third has what was acknowledged, and [any answer could be wrong](../../decisions/mailbox/the-gate-before-etcd.md).
So this costs time, and breaks no promise. The same holds for [slow healing between distant machines](../../decisions/mailbox/copying-the-log-between-gates.md), which was not worked on.

**Test.** `an_old_disk_loses_nothing_with_the_gate` asserts the wait, and `an_old_disk_loses_fragments_without_the_gate` shows what it prevents.
