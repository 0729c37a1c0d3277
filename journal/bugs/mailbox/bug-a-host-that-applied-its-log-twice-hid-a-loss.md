# A host that applied its log twice lost mail, and nobody was told

Status: mended

**Found by** a tester.

**How it showed.** All three stores came back from live copies, each with [an index behind its last leaf](bug-a-database-applied-its-log-twice.md), and with logs too long to rebuild from.
Of 14 acknowledged messages the receiver got 11, no error, and ended `settled`. 0.2.0 does the same.

**Cause.** The replay shifts the host's revisions, so later puts fail their conditions. It also lifts the last stamp, so the proxies' check passed.

**Fix.** `judge` takes such a host for a loss. That is on its disk before etcd starts, since one start hides the tear.

**Cost.** Earlier calls are told of a possible loss even if the replay did no harm.

**What is left.** The mail itself is not recovered. The other two disks are still deleted once the cell has all of their databases, though their logs had it.

**Tests.** `a_host_that_applies_entries_twice_vouches_for_no_earlier_call` (store), and the case `databases/replayed.py all`.
