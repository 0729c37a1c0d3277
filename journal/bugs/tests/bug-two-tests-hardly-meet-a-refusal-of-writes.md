# Two tests hardly meet the refusal of writes that they are about

Status: mended

**Found by** a tester.

**How it showed.** `a_proxy_passes_over_a_store_that_refuses_writes` and `a_store_rejoins_beside_one_that_refuses_writes` (store) pass, but assert no refusal.
[etcd refuses writes after a snapshot](../mailbox/bug-a-store-refuses-writes-after-a-snapshot.md) until its next entry, and since `9ba27902` that came within 0.2 s. The same goes for the case `restores/refuses_writes.py`.

**Cause.** A store compares its database after a snapshot, and [a comparison now writes](../mailbox/bug-comparisons-stalled-a-large-cell.md).

**What was tried.** The tests waited for the last compaction, paused all three gates, and resumed only the etcd that was behind. The second then crashed a store, and resumed the other two gates.
Each began only once a put was answered with "too many requests". Six to ten cells ran at once, on five cores of a busy machine.

- There was no refusal in 6 cells of 18. With an earlier wait for each store's first comparison (`member/copied`), there was none in 6 of 45.
- With that wait and up to three cells for each test, one run of 40 still met no refusal, and failed.
- The misses were not traced. In the four that were examined, a snapshot had come and there had been no election.

**What it showed.** Every run that met the refusal passed. Without the code that passes over such a store, each test failed in two runs of two. So that code works, and is still needed.

**Fix.** Both tests now have that form (`store/refusals.rs`), and prepare up to eight cells. Only the preparation is repeated: each judges once, in a cell whose store has just refused a write, and fails if there is none.
The case `restores/refuses_writes.py` is unchanged.

**Tests.** The two themselves.
