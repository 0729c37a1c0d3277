# A cell that started under load stayed down until the load stopped

Status: mended

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), in two of its three whole runs of `2cf4a198`.

**How it showed.** All three stores were killed, and started again with their disks. 50 calls began each second. The cell answered nobody for six minutes, and came back 15 s after the load had ended.
Receivers that were run three times did not get mail that had been acknowledged. Nothing showed that any was lost.

**Cause.** In a cold start the host and its guest each record the history, and then restart etcd to let proxies in. If the host was first, the proxies sent it all their waiting requests.
No second node could confirm those, so they were tried again and again. etcd's reads then took seconds. The guest had 2 s for five requests or more in a row, so it never finished. The third store waits for both.

**Smallest case.** Stores and relays share one core, under `meshline load` with 50 calls a second. The stores are down for 14 s, and the guest's gate is stopped for 4 s as it starts etcd.
The cell was still down 35 s later in three runs of three, and served 5 to 8 s after the load had stopped. With cores of their own, the stores came back in four runs of four.

**Fix.** After three failed looks in a row, a proxy tries one batch at a time, 100 ms apart, until any answer is confirmed. Each of a gate's requests has its own timeout.

**What was tried.** `f169e02a` held back all batches. It was taken back because another test failed beside it. That test [fails without it too](bug-a-paused-store-slept-on-its-snapshot.md).

**Tests.** `a_node_that_no_other_confirms_is_sent_one_batch_at_a_time` (mailbox) and `a_cold_start_ends_though_each_request_is_slow` (store) fail without the fix.
`a_cold_start_under_load_ends_with_nothing_lost`, a small form of the fault, passes without the change to the stores too.
The test of `f169e02a`, `a_cell_that_can_confirm_nothing_is_sent_no_writes_until_it_can`, is back, and passes without the fix: an open check already stops writes.

**At peak load.** `at_peak.py cores` with `--store-fault 'kill all'` ten times lost nothing, but five starts took 5 s or more. Whichever of host and guest was first restarted its etcd, and the other waited for an election to finish its record.
The first now waits for the second, for one election timeout at most. [That run](../../experiments/random-flips-and-restores.md#cold-starts-at-peak-load) is the only test of the difference.
