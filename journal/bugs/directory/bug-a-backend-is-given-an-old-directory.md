# A relay that has not caught up gives backends its old directory

Status: mended

**Found by** a tester.

**How it showed.** A relay started with an old disk while the others were paused. The example backend minted from it a credential that named a removed relay. By the code, it would name a retiring cell too.

**Cause.** `publication::serve` (`daemon/src/admin/publication.rs`) does not look at `spread.is_serving()`.

**Fix.** `GET /v1/directory` answers 503 until the relay serves. A client that names a directory in `If-None-Match` is answered, since it keeps the newer. An operator can ask for `/v1/directory?any`.

At first only that query was answered. A tester showed that relays of earlier versions then got no directory, so that a fleet in mid-upgrade could stay down.

**Tests.** `a_relay_gives_backends_no_directory_until_it_has_caught_up` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/backend.py stale`.
