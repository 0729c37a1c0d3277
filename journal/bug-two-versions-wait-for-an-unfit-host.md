# Half-way through an upgrade, one damaged database keeps the cell down

Status: open

**Found by** a tester.

**How it showed.** All three logged that another store starts first, for the 100 s that were watched.

**Cause.** `read_disk` (`mailbox/src/store/gate/waiting.rs`) reports `is_unfit` and keeps its log. Earlier gates ignore that field, and wait for it to host.

**Still to try.** This is untried. If the others report no cluster, leave the log out when `candidates` drops it.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/restores.py mixed`.
