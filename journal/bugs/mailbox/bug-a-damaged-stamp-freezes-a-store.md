# One flipped bit in a stamp's key freezes a store, unseen

Status: mended

**Found by** a tester.

**How it showed.** After a restart that store applied none of the proxies' writes, said `serving`, and was never replaced. With a sound store stopped, a receiver got none of its mail. A snapshot from it can replace a sound database.

**Cause.** Each node judges a write's stamp by its own database. Where it failed nothing was put, so that node's revision stopped. Hashes are compared at a revision that all three have, and that was tried again for ever.

**Fix.** A write whose condition fails puts a key too, so revisions stay level. Other conditions can part them as well, so a store whose revisions are out of step with both others now counts as differing.

Until it is replaced it confirms no write, so nothing is acknowledged while a second store is paused. That is two faults, and costs only time.

**Tests.** `a_database_with_a_damaged_stamp_is_replaced` and `a_database_whose_revisions_are_out_of_step_is_replaced` (store), and the case `restores/damaged_stamp.py`.
