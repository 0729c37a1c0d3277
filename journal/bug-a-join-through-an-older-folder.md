# A join through an older folder ignores the fleet's record

Status: open

**Found by** a tester.

**How it showed.** A colleague had published `retention_s = 86400`, and `enrol` confirmed a new proxy with 600. Likewise a new relay lacked the fleet's TURN and rate. Nobody waited for mail to expire.

**Cause.** `amend` in `registrar.rs` takes `record` and `defaults` from the operator's file. The fleet's record is used only for names.

**Still to try.** This is untried. Take both from `Outcome.base`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py join-old-record` and `fleet/amendments.py join-old-options`.
