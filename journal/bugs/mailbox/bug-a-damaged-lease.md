# A damaged lease on the leader expired mail on all three nodes

Status: mended

**How it showed.** One bit of a lease's time was flipped in a stopped node's database, which turned 66 s into 2 s. The node started and was later elected. An acknowledged fragment was then deleted on all three nodes.

**Cause.** etcd's leader alone decides when a lease has run out, by its own database. A second node's word does not help, since the deletion goes through the log. `HashKV` does not cover leases.

**Fix.** The mailbox uses no leases (`etcd/expiry.rs`). Keys that are written at about the same time form a group, with a countdown and a mark for each key. These are ordinary keys, so the hash covers them.
The leader's store counts down and deletes, in transactions whose conditions name all that it went by: the countdown's value, and the revisions of the mark and its key. Each node tests those against its own database,
so a damaged leader deletes only its own copy. A checksum of the time in a lease's identifier would not have done, since etcd also saves the time that remains.

**Cost.** A second, empty key for each fragment and ledger, two more writes for each batch, and deletions that go through the log key by key. It takes no more round trips. In one run each of `meshline bench store --rate 1000 --duration 90 --retention 10`, on three cores of a busy machine,
the file grew from 8.4 to 15.2 MB, and the median wait for `Stored` from 24 to 46 ms. Nothing was lost, and the size stayed level. The cell's highest rate was not measured again.
Upgrade stores before proxies, or nothing new expires until then. Mail from before keeps its lease. An etcd that runs without `meshline store` no longer expires anything.

**Tests.** `a_damaged_lifetime_on_the_leader_expires_no_mail_on_the_others` (store), and `a_cell_takes_the_largest_batches_and_expires_all_but_what_was_written_again` (mailbox).
