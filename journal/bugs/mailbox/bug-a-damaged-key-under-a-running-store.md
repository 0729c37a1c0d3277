# A key that was damaged under a running store hid a ledger

Status: mended

**Found by** a tester.

**How it showed.** A tester flipped a bit in a ledger's key in a running store's file. A message to a party that had left was acknowledged, a receiver ended `settled` though its mail had expired, and a sender stalled.

**Cause.** etcd finds an entry by an index in memory, and gives the key that is on disk. The proxy compared only values with the second node, and then took the other key for an absent ledger. A put's compare-and-swap failed on the same node for ever.

**Fix.** Keys are compared too, another key counts as damage, and a put whose compare-and-swap fails goes to the next node. Expiry had the same loop for a damaged mark, and now goes on to the next group. No test shows that one.

**Test.** `a_ledgers_key_that_is_damaged_under_a_running_node_decides_neither_a_fence_nor_a_put` (store).
