# A store that got a snapshot refuses all writes, and its proxies stay with it

Status: open

**Found by** a tester.

**How it showed.** The store that the proxies list first was paused for over 10,000 writes, and resumed when the cell was quiet.

**Cause.** After a snapshot with no later entry, etcd 3.7.5 keeps its old applied index, and refuses every proposal as too many. Reads work, and `attempt` (`mailbox/src/etcd/mod.rs`) moves on only for `DataLoss`.

**Still to try.** This is untried. Move on after any error that repeats, or have the gate commit one write through another node after a snapshot.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/refuses_writes.py paused`.
