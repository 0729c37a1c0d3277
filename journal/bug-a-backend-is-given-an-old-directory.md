# A relay that has not caught up gives backends its old directory

Status: open

**Found by** a tester.

**How it showed.** A relay started with an old disk while the others were paused. The example backend minted from it a credential that named a removed relay. By the code, it would name a retiring cell too.

**Cause.** `publication::serve` (`daemon/src/admin/publication.rs`) does not look at `spread.is_serving()`.

**Still to try.** This is untried. Answer 503 until the relay serves, unless the request says that it is a publisher's or an operator's.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/backend.py stale`.
