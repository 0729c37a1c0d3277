# A party went on blaming a network that was back

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** The other party was killed, and then this one's network failed for 1.5 s. 25 s later it had its edge and acknowledgements, but its last event was still `interrupted` with the reason `network`.

**Cause.** That reason was kept for as long as the other party was silent, since its packets take a moment to find a party that is back.

**Fix** (`caller/src/quality.rs`). It is kept for 2.5 s after the return, and then becomes `peer`.

**Cost.** If those packets take longer, the app gets `peer` before `restored`.

**Tests.** `a_party_whose_network_is_back_is_told_that_the_other_is_still_silent` (caller stories), and the case `endings/stale_reason.py`.
