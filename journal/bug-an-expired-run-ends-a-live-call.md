# A run with an expired token ends its party's admitted call

Status: open

**Found by** a tester.

**How it showed.** A second run was refused as `expired`, took a waiting message, and left. The admitted one ended `superseded`. Such runs also had messages of their own acknowledged. One that hung up at once was never refused, and hung up the call.

**Cause.** `advance_live` (`caller/src/ending.rs`) winds down whenever mail waits, and `keep_record` then bids like any incarnation. `may_store` does not ask whether an edge let it in. `hung_up` makes `is_outside` false before any has.

**Still to try.** This is untried. Collect only if the other's record has a goodbye, or the mail has waited for `LOST_AFTER`. Until `was_let_in`, store only what was carried over, and hold a goodbye.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/expired.py second`, `endings/expired.py second file`, `endings/expired.py talks` and `endings/expired.py hang-up`.
