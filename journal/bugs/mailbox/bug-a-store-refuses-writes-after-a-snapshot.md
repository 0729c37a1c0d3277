# A store that got a snapshot refuses all writes, and its proxies stay with it

Status: mended

**Found by** a tester.

**How it showed.** The store that the proxies list first was paused for over 10,000 writes, and resumed when the cell was quiet.

**Cause.** After a snapshot with no later entry, etcd 3.7.5 keeps its old applied index, and refuses every proposal as too many. Reads work, and a proxy moved on only if two nodes disagreed.

**Fix.** A put goes to the next node after any error. That write also ends the refusals. A store that rejoins was held up in the same way, and now tries its write through both others.

**Tests.** `a_proxy_passes_over_a_store_that_refuses_writes` and `a_store_rejoins_beside_one_that_refuses_writes` (store), and the case `restores/refuses_writes.py`.
