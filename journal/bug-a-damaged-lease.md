# A damaged lease on the leader expires mail on all three nodes

Status: open

**How it shows.** One bit of a lease's time is flipped in a stopped node's database, which turns 66 s into 2 s. The node starts and is later elected. An acknowledged fragment is then deleted on all three nodes.
Its ledger has another lease, so the receiver is told `expired` and ends unsettled. If it is a ledger's lease that is damaged, a fence finds no ledger, and nobody may be told.

**Cause.** etcd's leader alone decides when a lease has run out, by its own database. A second node's word does not help, since the deletion goes through the log. `HashKV` does not cover leases.

**What could be tried.** No fix was built. A checksum of the time in the lease's identifier is not enough, since etcd also saves the time that remains.
A deadline there would let one proxy with a wrong clock depose every leader. Leases could be dropped: each value would carry its own expiry under a checksum, and the janitor would delete only what two nodes agree has expired.

**Test,** expected to fail: `known_issue_a_damaged_lease_on_the_leader_expires_mail_on_all_three` (store).
