# A WebRTC call that has outlasted its credential dies if all its candidates restart at once

Status: open

**Found by** a tester.

**How it shows.** In a story, every relay restarts at the same moment. A call of a few seconds is admitted again. One whose credentials have expired is never heard again. On real processes that was 9 calls of 9, also when a fleet's only relay was stopped and started.

**Why.** A stock client carries no ticket, so its candidates hold it. With all of them gone, its check is the same as that of a party that comes too late, which must get no answer. A rolling restart keeps the ticket.

**Still to try.** A relay could note its admitted legs on disk as it stops. That would not help after a crash, and has not been built.

**What to do.** Mint credentials that last as long as a call may. Pages that use the package [carry a voucher](../pages/bug-an-old-call-of-pages-died-with-the-fleet.md).

**Test.** `known_issue_a_webrtc_call_that_has_outlasted_its_credential_dies_with_all_its_candidates` (relay stories) is expected to fail. So is `stock/restart_after_expiry.py` among [the findings' cases](../../../tests/outside/findings/README.md).
