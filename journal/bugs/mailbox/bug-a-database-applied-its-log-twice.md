# A database applied part of its log twice, and differed for good

Status: mended

**Found by** a reading of the code, and by seed 178 of [the random flips](../../experiments/random-flips-and-restores.md).

**How it showed.** A copy of a running store can have a last leaf that is newer than its `consistent_index`. A flipped bit in that key's name leaves no index at all.
etcd then applied entries again, and numbered its revisions as no other node did. None gave way. In seed 178 the damaged store even told the operator to start the cell from its disk alone. No alert showed any of this.

**Cause.** The gate judged the file by itself, and such a file is a sound database of another log.

**Fix.** The gate looks in the log for the database's last put of a ledger. If that is only in an entry beyond the index, or there is no index, the disk is unfit.
It is set aside and copied anew. It hosts only if no other disk has its log. A repeated put is told apart by its condition.

A comparison that leaves the databases different raises a key in the cell, and the proxies then count one store as out. Earlier programs pass over that key, so no format changes.

Proxies also read the keys `e memory` from two nodes now, and not one. Its test is `a_use_of_a_memory_counts_if_either_of_two_nodes_has_it` (mailbox).

**Cost.** Each start reads the entries beyond the index once more.

**What is left.** That look missed a tear with no ledger in it. [A count of revisions](bug-a-host-that-applied-its-log-twice-hid-a-loss.md) has replaced it.

**Tests.** `last_leaves_that_are_newer_than_their_indexes_leave_no_databases_that_differ`, `a_database_that_has_lost_its_index_is_replaced` and `three_databases_that_all_differ_are_shown` (store).
