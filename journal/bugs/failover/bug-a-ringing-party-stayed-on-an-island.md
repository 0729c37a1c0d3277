# A local call that rang as its site was cut off was neither admitted nor refused

Status: mended

**Found by** a tester. `cc437d93` has it too.

**How it showed.** One party had joined a call within London, which then lost its links. The other joined 10 s later. After 25 s neither had an answer, in 4 calls of 4.

**Cause.** An edge hides its site's isolation from a local call, which needs no link. But once its lease has lapsed it sends new parties to other sites, so the two never met.

**Fix** (`report_on_edge` in `edge/src/standby_watch.rs`). A party that still waits alone is told of the isolation once the lease has lapsed, and leaves too.

**What the first fix got wrong.** Only the edge said so. A tester's party that was itself behind the cut then moved to its standby, was sent away, and ended as refused. Now the standby says the same.

**Tests.** `a_local_call_that_rings_as_its_site_is_cut_off_is_admitted_at_another` and the two that follow it (relay stories). The case is `relays/ringing.py island`.
