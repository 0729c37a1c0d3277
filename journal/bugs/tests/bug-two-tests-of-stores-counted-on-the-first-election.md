# Two tests of stores counted on a cold start's first election

Status: partly mended

**Found by** running all tests of the stores, five to a core.

**How it showed.** `a_host_waits_for_a_guest_that_is_still_copying` said that the host gave up. In `a_disk_of_the_abandoned_history_does_not_win_even_before_the_third_node_serves` the cell stopped answering.

**Cause.** Both have an election timeout of 200 ms, so a host allows its guest's etcd 1.2 s to start and vote. On a busy machine that took longer. The host rightly went back to the gate, and invited the other store.

- The first test meant to judge only the copy. But a gate copies before the election, so the election was judged too.
- The second froze the third store's gate as soon as its etcd started. That store was now the guest, so the cell could not start.

**Fix.** The second freezes whichever store comes as a learner. With eight runs to a core, 28 of 28 passed, and in 13 the host had changed its guest. Loads and limits are the same.

**What is left.** The first is unchanged. To judge the host only until a gate's copy has ended made it pass, but a second reader found that looser, so it was undone.

**Tests.** Those two.
