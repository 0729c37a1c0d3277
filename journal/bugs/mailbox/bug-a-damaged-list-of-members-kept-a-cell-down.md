# One flipped bit in a database's list of members kept the cell down

Status: mended

**Found by** a tester.

**How it showed.** After a power cut, a store whose list had shrunk from three to one elected itself and said `serving`. The other two waited for good, and no mail came.
With a wrong digit in the leader's identifier, a store that was restarted never served again, and logged nothing.

**Cause.** The gate assumed that etcd takes its members from its log, as 3.4 does. etcd 3.7 takes them from its database, where they have no checksum, and are in no hash that the stores compare.

**Fix.** Before each start of etcd 3.7, the gate compares the database's members with those that the log had at the same index: identifiers, votes and peer addresses (`store/members.rs`).
If they differ etcd is not started, which counts as its failure. The disk then stands down and lends its log, like any that etcd can't start from.
Asking etcd after its start would be too late, since a node that is alone commits at once.

**Cost.** One more reading of the log for each start.

**Not covered.** A database that is ahead of its log can't be checked. A list that is damaged under a running etcd is found only at that store's next start.

**Tests.** `members::` (store), and the cases `databases/members.py count` and `digit`.
