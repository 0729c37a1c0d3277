# A bad renewal replaced a credential that had yet to be tried

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** A sidecar's party got a renewal with a wrong password before its server had answered, or just after the sidecar's restart. The answer was 200, and the call never connected.

**Cause.** A renewal was [tried first](bug-a-bad-renewal-ends-a-sidecars-call.md) only if a relay was answering the old credential, and none is asked until the server is there.

**Fix** (`sidecar/src/party.rs`). Every renewal is tried, unless the call has been refused. The trial starts no call, since the sidecar answers no relay's check while it has no server.

**Cost.** Such a renewal takes a round trip too, and a good one gets 422 while no relay can be reached.

**Tests.** `a_bad_one_does_not_replace_a_credential_that_has_yet_to_be_tried` and `a_good_one_starts_no_call_until_its_party_has_a_server` (sidecar), and the cases of `sidecar/early_renewal.py`.
