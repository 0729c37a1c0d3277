# Later writes hid a restore from the proxies that remembered the cell

Status: mended

**Found by** a tester.

**How it showed.** Two testers restored all three stores, with their witnesses. Puts were waiting, or the proxy that remembered the cell started late. The receiver of acknowledged mail got nothing, and ended `settled`.

**Cause.** A proxy knew a restore by a revision below its mark. Any write raises the revision again, and the proxy wrote before it compared.

**Fix.** Each run of a proxy has a random name, and stamps its batches with a key of that name (`etcd/watermark.rs`). Every proxy remembers the latest stamp that two nodes have shown it.
Nobody else writes that key, and its owner writes only on the condition that its own remembered stamp is there. So nothing can catch up.
A chain of names that the gates add to at each start was the other choice. It needs proxies and expiry kept out at every start, and misses a restore that no gate sees.

**Cost.** One more put in each batch, and one small key for each run of a proxy that stores mail. Those keys are never deleted, since a proxy that was off for long would take that for a loss.
Earlier proxies stamp nothing. Their writes are covered by the next stamp, and until then only by the revision.

**Tests.** `a_proxy_notices_a_restore_however_far_others_have_taken_the_cell_since` and `a_proxys_own_waiting_puts_do_not_hide_a_restore_from_it` (store), and those in `etcd/watermark.rs`.
