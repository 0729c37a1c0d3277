# One flipped bit in a stamp's key freezes a store, unseen

Status: open

**Found by** a tester.

**How it showed.** After a restart that store applied none of the proxies' writes, said `serving`, and was never replaced. With a sound store stopped, a receiver got none of its mail. A snapshot from it can replace a sound database.

**Cause.** `write` (`mailbox/src/etcd/mod.rs`) has the stamp as a top-level condition, which each node judges by its own database, so that node's revision stops. `hashes` (`store/scrub.rs`) needs a revision that all three have, and tries again for ever.

**Still to try.** This is untried. Count a node whose revision differs at the same applied index as differing, and warn when no comparison has succeeded for long. A put in the failure branch would keep revisions level.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/damaged_stamp.py stamp` and `restores/damaged_stamp.py spreads`.
