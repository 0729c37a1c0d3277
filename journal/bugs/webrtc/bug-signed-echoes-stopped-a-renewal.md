# Signed echoes made a sidecar refuse good renewals while its server was away

Status: mended

**Found by** `two_clients_that_renew_one_party_each_get_their_own_verdict`, before a release. It is also the test.

**How it showed.** That test ran for five minutes, and failed.

**Cause.** A relay that has not validated an address spends a check's bytes on a signed challenge, and owes its answer until the echo. A party whose server is away echoed nothing.

**Fix.** A renewal echoes the challenges that are signed with its own credential.
