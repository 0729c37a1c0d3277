# A cell that started under load stayed down until the load stopped

Status: open

**The fix below was taken back,** since `a_sound_copy_does_not_give_way_to_a_damaged_ledger` failed in one run of two with it. That was not traced.

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), in two of its three whole runs of `2cf4a198`.

**How it showed.** All three stores were killed, and started again with their disks. 50 calls began each second. The cell answered nobody for six minutes, and came back 15 s after the load had ended.
Receivers that were run three times did not get mail that had been acknowledged. Nothing showed that any was lost.

**Cause.** In a cold start the host and its guest each record the history, and then restart etcd to let proxies in. If the host was first, the proxies sent it all their waiting requests.
No second node could confirm those, so they were tried again and again. etcd's reads then took seconds. The guest had 2 s for five requests or more in a row, so it never finished. The third store waits for both.

**Smallest case.** Stores and relays share one core, under `meshline load` with 50 calls a second. The stores are down for 14 s, and the guest's gate is stopped for 4 s as it starts etcd.
The cell was still down 35 s later in three runs of three, and served 5 to 8 s after the load had stopped. With cores of their own, the stores came back in four runs of four.

**Fix.** A proxy sends no batches while it can confirm none, and each of the guest's requests has its own timeout (`f169e02a`).

**Test.** `a_cell_that_can_confirm_nothing_is_sent_no_writes_until_it_can`, and the fault `kill all` of `tests/outside/at_peak.py`.
