# One damaged database lost a later write, or kept the cell down

Status: mended

**How it showed.** One bit of a ledger's key was flipped on the nearest node. The next put was acknowledged, that node stopped, and the receiver ended settled without the message.
And after all three had crashed, a garbled database under the highest log kept the cell down for good, though two disks were sound.

**Cause.** Each node evaluates a compare-and-swap on its own database. It succeeded only on the damaged one, whose answer the proxy believed. A missing ledger also passed for "no goodbye".
The gate always chose the same host.

**Fix.** A second node must have the new ledger before `Stored`, and the same ledgers before a fetch is answered or a put is refused. Both others are asked at once, so that a paused one costs no time.
Each store compares etcd's `HashKV` with the other two, and rejoins with an empty disk if it is outvoted. A host whose etcd has exited three times stands down, if both others have logs and a voter's has all that it had committed.

**Cost.** A put takes one more round trip, to the second nearest node. Each put and fetch costs two more reads. While one node is down and another is damaged, the damaged calls get no answer. Each store reads three databases every ten minutes.

[A damaged lease](bug-a-damaged-lease.md) has an entry of its own.

**Tests.** In `cli/tests/store/losses.rs`: `a_node_that_has_lost_a_ledger_…`, `a_database_that_differs_…`, `a_garbled_database_…`.
