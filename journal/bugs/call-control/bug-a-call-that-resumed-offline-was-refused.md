# An admitted call that resumed offline ended as `refused`

Status: mended

**Found by** a tester.

**How it showed.** A party was killed in an admitted call, and resumed with no network. After a minute it was `refused` as `unreachable`.

**Cause.** `Caller::advance_live` went only by whether this run had been online.

**Fix.** A run with a ticket ends as `lost`.

**Tests.** `an_admitted_call_that_resumes_offline_is_lost_and_not_refused` (the caller's stories), and `restarts/hang_ups.py resumed` among [the findings' cases](../../../tests/outside/findings/README.md).
