# A disk from an earlier founding

**The problem.** When all three nodes of a cell are down, the one with the highest log starts first. That is sound among logs of one history.
But a cell that has lost all three disks is founded anew, and begins again at term 1. If a node later comes back with a backup from before
that, its log may well be the highest, and it has none of the letters that have been acknowledged since. That is one old disk, which the gate
promises to survive.

We found it by reading. In a test of it (`lifecycle.rs`) the old disk, at term 5 and entry 152, was made the host over two at term 2 and entry 23.
The cell then stayed down, in both runs. We did not see it lose a letter, but nothing stood in the way: etcd derived the cell's identifier
from its name and addresses, so the two foundings looked like one.

| option | verdict |
|---|---|
| tell operators to destroy their backups after a new founding | without a witness file, they may not know that there was one. Not built |
| compare the logs' first entries | the founders' entries were the same each time, and a snapshot drops them. Not built |
| give each founding a random token, from which etcd derives the identifier | chosen |

Every log already bears that identifier, and gates now report it. Among the disks that may hold letters, the founding that most belong to is the
cell, and any other disk counts as empty. A copy that has no seat yet has no say, since it only repeats its lender.

If one disk stands against one, the cell stays down and says why. Nothing on the disks tells which is the later: a clock could, and we trust none.

**What is left.** Two foundings that were both made by an earlier version still look like one.
