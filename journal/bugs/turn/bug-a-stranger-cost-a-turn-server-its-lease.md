# A stranger made a TURN server refuse all allocations

Status: mended

**Found by** a tester.

**How it showed.** 400 TCP connections without a credential sent 20 Mbit/s of empty messages. Every Allocate got 508.

**Cause.** The lease was renewed through the same queue as those messages, and was dropped when that was full.

**Fix.** Workers read it from a shared variable at each turn.

**Tests.** `a_lease_begins_expired_and_is_renewed_though_clients_keep_the_queue_full` (daemon). A test with a real flood passed without the fix on busy cores, and was not kept.
