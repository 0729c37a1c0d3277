# Messages came again because a full cell took no record

Status: mended

**How it showed.** A receiver collected twenty messages from a full cell, lost its state, and got all twenty again. So it did if they had come directly, and their sender had gone back to old state too.

**Cause.** A full cell refused every write, so the parties went on without their [records](../../../docs/use/control.md#the-record). They could not wait, since what makes space is that mail expires.

**What was tried.** Writing records in nested transactions, which etcd 3.4.23 does not count against its quota. That worked there, but 3.7.5 counts them, and refuses every put while its alarm is up.

**Fix.** The stores no longer use etcd's alarm to say that the cell is full. They put a key (`store/janitor.rs`, `store/disk.rs`), and each write of mail is on the condition that it is absent. etcd's own quota is higher.
Records go without that condition if either party of the call has a ledger, so a full cell gains at most one ledger for each call that it already holds. A party now waits for its record in any cell, as in an outage.
The history test no longer excuses anything because the store was full.

**Cost.** etcd's file may grow by half of `quota_mib` more, and at least 16 MiB. The leader looks at its size ten times a second. A record in a full cell takes three more requests to etcd.
On full file systems, records use up the last of the space, and a node that runs out goes down. If etcd's own quota is reached, or an etcd runs without our stores, receivers wait, and their mail may expire meanwhile. They are then told.

**Tests.** `a_full_cell_takes_the_records_…` in `crates/runtime/mailbox/tests/backends.rs`, which has passed with both versions of etcd, and `a_cell_on_full_file_systems_…` (store).
In `crates/core/caller/tests/stories/promise.rs`: `…_collected_from_a_full_cell`, `…_while_the_cell_was_full_…` and `a_receiver_that_once_found_the_cell_full_…`.
